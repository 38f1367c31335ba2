#!/usr/bin/env bash
# Loads each file into a new local five-node cluster, then runs a job on the last one and exports
# its pairs and entities. It prints the wall-clock and processor seconds of each step.
# Usage: load-and-read.sh JOB_FILE FILE...    (the job file must name the data set "books")
# ROUNDS (3), PORT (7400), CLUSTER (options of cluster start) and STEPS (job pairs entities) vary it.
# The step "scan" exports the pairs from each score in SCANS on. MIN_SCORE (0) is for the entities.
set -euo pipefail
export LC_ALL=C
evenmatch=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/bin/evenmatch
job_file=$1
shift
read -ra options <<<"${CLUSTER:---threads 1 --memory 1g}"
dir=$(mktemp -d)
export EVENMATCH_CLUSTER=$dir/cluster/cluster.yaml
trap '"$evenmatch" cluster stop --dir "$dir/cluster" 2>/dev/null; rm -rf "$dir"' EXIT
"$evenmatch" cluster start --dir "$dir/cluster" --base-port "${PORT:-7400}" "${options[@]}" 2>/dev/null
mapfile -t nodes < <(pgrep -f -- "$dir/cluster/node")

node_seconds() {
  for pid in "${nodes[@]}"; do cat "/proc/$pid/stat"; done |
    awk -v hertz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print sum / hertz }'
}

# Runs a command with its output in $dir/out, and prints a label and its times.
timed() {
  local label=$1 TIMEFORMAT='%R %U %S' before times
  shift
  before=$(node_seconds)
  times=$({ time "$evenmatch" "$@" >"$dir/out" 2>"$dir/error"; } 2>&1) || { cat "$dir/error" >&2 && false; }
  awk -v label="$label" '{ printf "%s: %.1f s; processor %.1f s = nodes %.1f + client %.1f\n",
    label, $1, $5 - $4 + $2 + $3, $5 - $4, $2 + $3 }' <<<"$times $before $(node_seconds)"
}

# New nodes warm themselves up, which is no part of any step.
for _ in $(seq 60); do
  before=$(node_seconds)
  sleep 1
  awk -v before="$before" -v now="$(node_seconds)" 'BEGIN { exit now - before < 0.6 }' || break
done

for file; do
  for _ in $(seq "${ROUNDS:-3}"); do
    "$evenmatch" drop dataset books 2>/dev/null || true
    timed "load ${file##*/}" load books "$file"
  done
done
"$evenmatch" datasets

step_job() {
  timed job run --full "$job_file"
  job=$(<"$dir/out")
}

step_pairs() {
  "$evenmatch" report "$job" | grep Pairs
  for label in "pairs to Parquet" "pairs again"; do
    timed "$label" pairs "$job" --out "$dir/pairs/"
    rm -r "$dir/pairs"
  done
}

step_scan() {
  "$evenmatch" report "$job" | grep Pairs
  for score in $SCANS; do
    timed "scan from $score" pairs "$job" --min-score "$score" --out "$dir/matches.csv"
    echo "$(($(wc -l <"$dir/matches.csv") - 1)) matches"
  done
}

step_entities() {
  timed "entities" entities "$job" --min-score "${MIN_SCORE:-0}" --out "$dir/entities/"
  rm -r "$dir/entities"
  timed "entities again, the export alone" entities "$job" --min-score "${MIN_SCORE:-0}" --out "$dir/entities/"
  rm -r "$dir/entities"
}

for _ in $(seq "${ROUNDS:-3}"); do
  for step in ${STEPS-job pairs entities}; do "step_$step"; done
done
