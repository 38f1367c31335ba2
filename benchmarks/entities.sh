#!/usr/bin/env bash
# Times `run` and `entities` on inputs that are hard for the rules, on five local one-thread nodes.
# Usage: entities.sh [BASE_PORT]
set -euo pipefail
export LC_ALL=C
evenmatch=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/bin/evenmatch
dir=$(mktemp -d)
trap '"$evenmatch" cluster stop --dir "$dir/cluster" >/dev/null 2>&1; rm -rf "$dir"' EXIT
"$evenmatch" cluster start --dir "$dir/cluster" --base-port "${1:-7400}" --threads 1 --memory 512m >/dev/null
export EVENMATCH_CLUSTER=$dir/cluster/cluster.yaml

# Loads so many records from four sources. The awk list gives both keys, title, year and edition.
load() {
  awk -v count="$2" -v out="$dir/$1" 'function upto(n) { return int(rand() * n) }
    function unless(share, value) { return rand() < share ? "" : value }
    function title(text, n) {
      for (n = 3 + upto(7); n > 0; n--) text = text sprintf("%c", 97 + upto(16))
      return "annual report of the " text
    }
    BEGIN {
      OFS = ","; srand(1)
      for (i = 0; i < count; i++) {
        file = out ".s" i % 4 ".csv"
        if (i < 4) print "id,k1,k2,title,year,edition" >file
        print sprintf("r%06d", i), '"$3"' >file
      }
    }'
  "$evenmatch" load "$1" "$dir/$1".s?.csv --source-pattern '[.](s[0-9])[.]csv' >/dev/null 2>&1
}

# Takes the data set, one_per_source, and the weight of different editions.
measure() {
  local job start=$EPOCHREALTIME middle
  job=$(
    "$evenmatch" run --full - 2>/dev/null <<END
dataset: $1
blocking: [[k1], [k2]]
threshold: 3
compare:
  - {field: title, levels: [{exact: true, weight: 7}, {jaro_winkler: 0.93, weight: 6}, {jaro_winkler: 0.9, weight: 4}], else: -12}
  - {field: year, levels: [{within: 0, weight: 2}, {within: 1, weight: 0.5}], else: -10}
  - {field: edition, levels: [{exact: true, weight: 0}], else: $3}
entities: {apart_below: -20, one_per_source: $2}
END
  )
  middle=$EPOCHREALTIME
  "$evenmatch" entities "$job" >"$dir/entities.csv" 2>/dev/null
  awk -F, -v name="$*" -v a="$start" -v b="$middle" -v c="$EPOCHREALTIME" 'NR > 1 && $1 == $2 { n++ }
    END { printf "%s: run %.1f s, entities %.1f s, %d entities\n", name, b - a, c - b, n }' "$dir/entities.csv"
}

load identical 30000 '"k", "", "report", 1990, ""'
load chain 100000 'int(i / 2), int((i + 1) / 2), "report", 1990, ""'
load volumes 30000 '"k", "", "report", 1990, unless(0.3, upto(10000))'
load editions 30000 '"k", "", title(), 1990, unless(0.2, upto(5))'
load mixed 30000 '"k", "", title(), unless(0.5, 1990), unless(0.1, upto(2))'
measure identical false -100 >/dev/null
for shape in "identical false" "identical true" "chain false" "chain true" "volumes false" "editions false"; do
  read -ra words <<<"$shape"
  measure "${words[@]}" -100
done
measure mixed false -10
