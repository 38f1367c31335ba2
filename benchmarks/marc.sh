#!/usr/bin/env bash
# Times loading made-up MARC records and the preset's job on five fresh one-thread nodes.
#   marc.sh RECORDS [BASE_PORT]    It needs about 1 kB a record under $TMPDIR.
set -euo pipefail
export LC_ALL=C
evenmatch=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/bin/evenmatch
records=${1:?usage: marc.sh RECORDS [BASE_PORT]}
dir=$(mktemp -d)
trap '"$evenmatch" cluster stop --dir "$dir/cluster" || true; rm -rf "$dir"' EXIT

# The nodes' CPU seconds, which a busy machine disturbs less than wall time.
node_seconds() {
  ps -o cputimes= -p "$pids" | awk '{ sum += $1 } END { print sum }'
}

timed() {
  local name=$1 start=$EPOCHREALTIME cpu
  cpu=$(node_seconds)
  "${@:2}"
  echo "$name: $(awk "BEGIN { printf \"%.1f\", $EPOCHREALTIME - $start }") s, $(($(node_seconds) - cpu)) CPU s on the nodes"
}

load() {
  seq 10 | xargs -P 5 -I {} "$evenmatch" load catalog "$dir/marc/library{}.mrc" --source "library{}"
}

match() {
  job=$("$evenmatch" preset marc21 --dataset catalog | "$evenmatch" run -)
}

"$evenmatch" generate-marc --records "$records" --libraries 10 --out "$dir/marc"
du -sh "$dir/marc" | cut -f 1
"$evenmatch" cluster start --dir "$dir/cluster" --base-port "${2:-7400}" --threads 1 --memory 2g
export EVENMATCH_CLUSTER=$dir/cluster/cluster.yaml
pids=$("$evenmatch" cluster status --dir "$dir/cluster" --json | grep -oE '"pid" *: *[0-9]+' | grep -oE '[0-9]+' | paste -sd ,)

timed load load
timed job match
timed entities "$evenmatch" entities "$job" --out "$dir/entities.csv"
"$evenmatch" report "$job" | grep -E '^(Seconds|Records|Pairs|Result)'
"$evenmatch" evaluate "$job" "$dir/marc/truth.csv"
