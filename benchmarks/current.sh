#!/usr/bin/env bash
# Measures how current the publications are: rounds of small changes, and the day. It fails on a wrong answer.
# Usage: [EVENMATCH=another/bin/evenmatch] current.sh [OPTION...] STEP...    (see --help)
# It needs JDK 25, and Maven only to build a checkout. Run it under `taskset` to choose the cores.
set -euo pipefail
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
evenmatch=$(readlink -f "${EVENMATCH:-$here/../bin/evenmatch}")
root=${evenmatch%/bin/*}
# This also builds a checkout, and lets the launcher find the JDK.
"$evenmatch" --version
jdk=$(EVENMATCH_JAVA_OPTS=-XshowSettings:properties "$evenmatch" --version 2>&1 | sed -n 's/^ *java.home = //p')
jar=$root/evenmatch.jar
[[ ! -f $root/pom.xml ]] || jar=$root/target/evenmatch.jar

dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
"$jdk/bin/javac" -proc:none -cp "$jar" -d "$dir/classes" "$here"/current/*.java
# Other collectors' pauses would count as waits. Without the property, marc4j searches its jars for each record.
"$jdk/bin/java" -XX:+UseZGC -XX:SoftMaxHeapSize=3g -Dorg.marc4j.marc.MarcFactory=org.marc4j.marc.impl.MarcFactoryImpl \
  --sun-misc-unsafe-memory-access=allow --enable-native-access=ALL-UNNAMED \
  -cp "$jar:$dir/classes" Benchmark --launcher "$evenmatch" --scratch "$dir" "$@"
