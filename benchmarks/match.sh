#!/usr/bin/env bash
# Measures `match`, `entity` and small loads on the MARC night, on five local nodes.
# Usage: [EVENMATCH=another/bin/evenmatch] [SCALE=0.003] [MEMORY=6g] match.sh DIR STEP...
# A step is `prepare` (once for a DIR), `check`, CONNECTIONS:SECONDS for `match`, entity:CONNECTIONS:SECONDS,
# load:LOADS_A_SECOND:SECONDS, or `cores=0-9` for the nodes.
set -euo pipefail
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
evenmatch=$(readlink -f "${EVENMATCH:-$here/../bin/evenmatch}")
root=${evenmatch%/bin/*}
jdk=$(EVENMATCH_JAVA_OPTS=-XshowSettings:properties "$evenmatch" --version 2>&1 | sed -n 's/^ *java.home = //p')
jar=$root/evenmatch.jar
[[ ! -f $root/pom.xml ]] || jar=$root/target/evenmatch.jar
mkdir -p "$1"
cd "$1"
shift
export EVENMATCH_CLUSTER=$PWD/cluster/cluster.yaml
load() { "$jdk/bin/java" -XX:+UseZGC -cp "$jar:classes" RequestLoad "$@"; }

trap '"$evenmatch" cluster stop --dir cluster 2>/dev/null' EXIT
"$evenmatch" cluster start --dir cluster --threads 2 --memory "${MEMORY:-6g}" >/dev/null 2>&1
for step in "$@"; do
  case $step in
    prepare)
      "$jdk/bin/javac" -proc:none -cp "$jar" -d classes "$here"/current/*.java
      "$evenmatch" generate --marc --scale "${SCALE:-0.003}" --out night >/dev/null
      load sample night/records sample.mrc
      "$evenmatch" load match night/records/*.mrc --source-pattern '([^/]+)-part[0-9]+[.]mrc$' >/dev/null 2>&1
      rm -r night
      "$evenmatch" preset marc21 --dataset match >job.yaml
      "$evenmatch" publish "$("$evenmatch" run job.yaml)" 2>/dev/null
      ;;
    cores=*)
      for pid in $("$evenmatch" cluster status --dir cluster --json | grep -oE '"pid" *: *[0-9]+' | tr -dc '0-9\n'); do
        # A thread may end meanwhile.
        until taskset -apc "${step#cores=}" "$pid" >/dev/null 2>&1; do kill -0 "$pid"; done
      done
      ;;
    *) load send "$EVENMATCH_CLUSTER" sample.mrc "$step" ;;
  esac
done
