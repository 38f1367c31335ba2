#!/usr/bin/env bash
# Times the scorer on one core with JMH, in nanoseconds a pair. Set JAVA_HOME to a JDK 25.
#   scoring.sh [avx512|avx2|128] [JMH options]    for example: scoring.sh avx2 tile -p workload=CJK
#   scoring.sh rapidfuzz                          RapidFuzz's cdist on the strings of the tile benchmark;
#                                                 PYTHON must have rapidfuzz and numpy
#   scoring.sh giants [SCALE [SEED [TILES]]]      time and bytes of some tiles of the night's giants
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

mode=${1:-avx512}
shift || true
case $mode in
  avx512 | rapidfuzz | giants) vectors=() ;;
  avx2) vectors=(-XX:UseAVX=2) ;;
  128) vectors=(-XX:+IgnoreUnrecognizedVMOptions -XX:UseAVX=2 -XX:MaxVectorSize=16) ;;
  *) sed -n '2,6s/^# //p' benchmarks/scoring.sh >&2 && exit 2 ;;
esac

mvn -B -q test-compile >&2
java=("$JAVA_HOME/bin/java" --add-modules jdk.incubator.vector --enable-native-access=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow -XX:+UseSerialGC -Xmx1g -Dstdout.encoding=UTF-8 "${vectors[@]}"
  -cp "modules/testkit/target/test-classes:$(<target/test-classpath)")

if [[ $mode == rapidfuzz ]]; then
  "${PYTHON:-python3}" benchmarks/scoring_rapidfuzz.py "${java[@]}" org.evenmatch.bench.ScoreWorkload
elif [[ $mode == giants ]]; then
  "${java[@]}" org.evenmatch.generate.GiantTiles "$@"
else
  "${java[@]}" org.evenmatch.bench.ScoreBenchmark "$@"
fi
