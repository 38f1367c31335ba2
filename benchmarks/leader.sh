#!/usr/bin/env bash
# The real leader, alone on one core, under pretend workers. It needs Linux and `mvn package`.
# usage: benchmarks/leader.sh NEW_FOLDER CORE WORKERS SLOW_SHARE gateways|direct
# Run it under `taskset` on other cores than CORE. PORT is the first of ten free ports.
set -euo pipefail
(($# == 5)) || {
  sed -n '2,4s/^# //p' "$0" >&2
  exit 2
}
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
folder=$1
mkdir "$folder"
[[ $5 == gateways ]] || export EVENMATCH_JAVA_OPTS=-Devenmatch.gateways=0

# Packets with data that the leader's open connections have received and sent.
packets() {
  ss -Htinp | grep -A1 "pid=$1," | grep -oE 'data_segs_(in|out):[0-9]+' | awk -F: '{ n += $2 } END { print n }'
}

"${JAVA_HOME:?must be a JDK 25}/bin/java" -Xmx12g --enable-native-access=ALL-UNNAMED \
  -cp "$root/target/classes:$root/target/test-classes:$root/target/lib/*" \
  org.evenmatch.stage.LeaderBenchmark "$folder/cluster" "${PORT:-9100}" "$3" "$4" "$5" 2>"$folder/errors" |
  while read -r line; do
    case $line in
      'the leader is process '*)
        leader=${line##* }
        taskset -apc "$2" "$leader" >/dev/null
        ;;
      idle*)
        echo "$line"
        before=$(packets "$leader") since=$SECONDS
        ;;
      first*) echo "$line, $((($(packets "$leader") - before) / (SECONDS - since))) packets/s" ;;
      *) echo "$line" ;;
    esac
  done
