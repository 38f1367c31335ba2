#!/usr/bin/env bash
# Loads single blocks that no node can hold into the cluster that EVENMATCH_CLUSTER names, times a
# preview or a job on each, and checks its pair count. Give the nodes 512m.
# Usage: large-blocks.sh [preview|nested|job|gigabyte]...
set -euo pipefail
evenmatch=$(dirname "${BASH_SOURCE[0]}")/../bin/evenmatch
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
(($#)) || set -- preview nested job gigabyte

# Records with one key `a`, and random text of some bytes. Every second one also has the key `b`.
load() {
  python3 -c "import os, sys
rows, size = int(sys.argv[1]), int(sys.argv[2])
print('id,a,b,year,text')
for row in range(rows):
    print(f'r{row},all,{\"half\" * (row % 2)},{1900 + row % 97},{os.urandom(size // 2).hex()}')" "$2" "$3" |
    "$evenmatch" load "$1" - --format csv 2>/dev/null
  cat >"$dir/job.yaml" <<END
dataset: $1
blocking: $4
compare:
  - {field: year, levels: [{exact: true, weight: 2}]}
  - {field: text, levels: [{exact: true, weight: 9}]}
END
  expected=$(($2 * ($2 - 1) / 2))
  start=$SECONDS
}

preview() { "$evenmatch" preview "$dir/job.yaml" --json; }
job() { "$evenmatch" report "$("$evenmatch" run --full "$dir/job.yaml")" --json; }

for shape; do
  case $shape in
    preview) load "$shape" 10000000 8 '[[a]]' && preview ;;
    nested) load "$shape" 10000000 8 '[[b], [a]]' && preview ;;
    job) load "$shape" 1000000 90 '[[a]]' && job ;;
    gigabyte) load "$shape" 2000 500000 '[[a]]' && job ;;
  esac >"$dir/answer"
  pairs=$(python3 -c "import json, sys; print(json.load(sys.stdin)['pairs'])" <"$dir/answer")
  echo "$shape: $pairs pairs in $((SECONDS - start)) s"
  [[ $pairs == "$expected" ]]
  "$evenmatch" drop dataset "$shape" 2>/dev/null
done
