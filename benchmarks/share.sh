#!/usr/bin/env bash
# Times a small job, its preview and its entities behind some huge jobs, in the cluster that
# EVENMATCH_CLUSTER names. Usage: share.sh HUGE-JOB.yaml [COUNT]
set -euo pipefail
evenmatch=$(dirname "${BASH_SOURCE[0]}")/../bin/evenmatch
dir=$(mktemp -d)
huge=()
trap 'for job in "${huge[@]}"; do "$evenmatch" cancel "$job" >/dev/null 2>&1 || true; done; rm -rf "$dir"' EXIT

"$evenmatch" generate --scale 0.00001 --dataset brief --out "$dir" >/dev/null
"$evenmatch" load brief "$dir"/records/* --source-pattern '([^/]+)-part[0-9]+[.]' 2>/dev/null

timed() {
  local start=$EPOCHREALTIME
  timeout 120 "$evenmatch" "$@" >"$dir/out" 2>/dev/null || echo -n "(gave up) "
  awk -v what="$1" -v a="$start" -v b="$EPOCHREALTIME" 'BEGIN { printf "%s %.1f s, ", what, b - a }'
}

round() {
  timed run "$dir/job.yaml"
  timed entities "$(<"$dir/out")"
  timed preview "$dir/job.yaml"
  echo "behind ${#huge[@]}"
}

round
for ((i = 0; i < ${2:-19}; i++)); do huge+=("$("$evenmatch" run --full "$1" --detach)"); done
for _ in 1 2 3; do
  sleep 5
  round
done
