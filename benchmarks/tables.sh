#!/usr/bin/env bash
# Prints the sizes of tables, and the times of their writes and look-ups. Set JAVA_HOME to a JDK 25.
set -euo pipefail
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)

mvn -B -q -f "$root/pom.xml" test-compile >&2
"$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -XX:+UseSerialGC -Xmx2g -cp "$root/modules/testkit/target/test-classes:$(<"$root/target/test-classpath")" \
  org.evenmatch.bench.TableBenchmark
