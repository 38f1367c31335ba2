#!/usr/bin/env bash
# Times dedupe under several sets of JVM options, side by side on four cores each.
# Usage: dedupe-options.sh PEOPLE JOB.yaml MARC SMALL_MARC
small="-XX:FreqInlineSize=50 -XX:InlineSmallCode=500"
late="-XX:Tier4InvocationThreshold=15000 -XX:Tier4CompileThreshold=45000"
huge=-XX:+UseTransparentHugePages
sets=("" "$small" "$small $late" "$small -XX:CICompilerCount=3 -XX:Tier0ProfilingStartPercentage=100000"
  "$huge" "-Xmn256m" "$small $huge -XX:LoopMaxUnroll=4 -XX:-LoopUnswitching" "-XX:FreqInlineSize=50")
bin/evenmatch --help >/dev/null
TIMEFORMAT='%1R/%1U/%1S'
shift_by=$((RANDOM % 8))
for i in "${!sets[@]}"; do
  first=$(((i + shift_by) % 8 * 4))
  echo "$i $(for input in "$1/* --job $2" "$3/*.mrc" "$4/*.gz"; do
    out=$(mktemp -d)
    time EVENMATCH_JAVA_OPTS=${sets[i]} taskset -c $first-$((first + 3)) bin/evenmatch dedupe $input --out "$out/o" &>/dev/null || echo failed
    rm -rf "$out"
  done 2>&1 | xargs)" &
done | sort
