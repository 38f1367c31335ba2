#!/usr/bin/env bash
# Runs a generated night on a new local cluster and prints the figures of two jobs, then the times of
# verify, a scan for rare matches, entities and record lookups. It fails on any wrong answer.
# Usage: local.sh "GENERATE OPTIONS" "CLUSTER START OPTIONS" [STEP...]
# Example: local.sh "--scale 0.01" "--nodes 10 --threads 1" load job job verify scan entities check
set -euo pipefail
export LC_ALL=C
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
evenmatch=$here/../bin/evenmatch
read -ra night <<<"$1"
read -ra cluster <<<"$2"
shift 2
(($#)) || set -- load job job verify scan entities check

dir=$(mktemp -d)
export EVENMATCH_CLUSTER=$dir/cluster/cluster.yaml
trap '"$evenmatch" cluster stop --dir "$dir/cluster" 2>/dev/null; rm -rf "$dir"' EXIT
"$evenmatch" generate "${night[@]}" --parts 16 --out "$dir/night" >"$dir/expected.json"
"$evenmatch" cluster start --dir "$dir/cluster" "${cluster[@]}" 2>/dev/null

load_folder() {
  find "$dir/night/$1" -name '*.jsonl' -print0 | xargs -0 -n 1 -P 10 bash -c \
    'name=${1##*/}; "$0" load night "$1" --source "${name%%-*}" 2>/dev/null' "$evenmatch"
}

step_load() {
  du -sh "$dir/night/records" | cut -f 1
  load_folder records
  rm -r "$dir/night/records"
}

step_change() {
  night+=(--changes 0.01)
  "$evenmatch" generate "${night[@]}" --parts 16 --out "$dir/night" >"$dir/expected.json"
  load_folder changes
}

step_job() {
  job=$("$evenmatch" run "$dir/night/job.yaml" 2>/dev/null)
  "$evenmatch" report "$job" --json >"$dir/report.json"
  python3 "$here/summary.py" "$dir/report.json" "$dir/expected.json"
}

step_verify() { "$evenmatch" verify "$job" >/dev/null 2>&1; }

step_scan() { "$evenmatch" pairs "$job" --min-score "${MIN_SCORE:-15}" | wc -l; }

step_entities() { "$evenmatch" entities "$job" | wc -l; }

# Each node's peak resident memory and processor time so far. Linux only.
step_usage() {
  local pid
  for pid in $("$evenmatch" cluster status --dir "$dir/cluster" --json | grep -oP '"pid" *: *\K[0-9]+'); do
    echo -n "$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status") MiB" \
      "$(awk '{ print ($14 + $15) / 100 }' "/proc/$pid/stat") s, "
  done
}

step_check() {
  local ids
  "$evenmatch" generate "${night[@]}" --sample 100 >"$dir/ids"
  mapfile -t ids <"$dir/ids"
  cmp <("$evenmatch" generate "${night[@]}" --pairs-of "$dir/ids" | sort) \
    <("$evenmatch" pairs "$job" "${ids[@]/#/--record=}" | sort)
}

for step; do
  start=$EPOCHREALTIME
  "step_$step"
  awk -v step="$step" -v a="$start" -v b="$EPOCHREALTIME" 'BEGIN { printf "%s: %.1f s\n", step, b - a }'
done
