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

parts=${PARTS:-15}
dir=$(mktemp -d)
export EVENMATCH_CLUSTER=$dir/cluster/cluster.yaml
trap 'kill $(jobs -p) 2>/dev/null || true; "$evenmatch" cluster stop --dir "$dir/cluster" 2>/dev/null; rm -rf "$dir"' EXIT
"$evenmatch" cluster start --dir "$dir/cluster" "${cluster[@]}" 2>/dev/null
while sleep 2; do du -sm "$dir/cluster" 2>/dev/null || true; done >"$dir/disk" &

# Generates, loads and deletes one part, so that the whole input is never on the disk.
load_part() {
  local out=$dir/part$1 files
  "$evenmatch" generate "${night[@]}" --parts "$parts" --part "$1" --out "$out" >"$out.json"
  mapfile -t files < <(find "$out" -name '*.jsonl')
  "$evenmatch" load night "${files[@]}" --source-pattern '([^/]+)-part[0-9]+[.]jsonl$' 2>"$out.log" ||
    { tail -n 1 "$out.log" >&2 && return 1; }
  stat -c %s "${files[@]}" >>"$dir/input"
  mv "$out/job.yaml" "$dir/job.yaml"
  mv "$out.json" "$dir/expected.json"
  rm -r "$out"
}

# Its time includes generating.
step_load() {
  local lane part lanes=()
  : >"$dir/input"
  for ((lane = 0; lane < 5; lane++)); do
    for ((part = lane; part < parts; part += 5)); do load_part "$part"; done &
    lanes+=($!)
  done
  for lane in "${lanes[@]}"; do wait "$lane"; done
  awk '{ sum += $1 } END { printf "%.2f GB of input, ", sum / 1e9 }' "$dir/input"
}

# From now on, drops the nodes' files from the page cache every second, as small machines would. Linux only.
step_uncache() {
  python3 -c "import contextlib, glob, os, sys, time
while True:
    time.sleep(1)
    for path in glob.glob(sys.argv[1] + '/*/s[ct]*/**', recursive=True):
        with contextlib.suppress(OSError), open(path) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)" "$dir/cluster" &
}

step_change() {
  night+=(--changes 0.01)
  step_load
}

step_job() {
  job=$("$evenmatch" run --full "$dir/job.yaml" 2>/dev/null)
  "$evenmatch" report "$job" --json >"$dir/report.json"
  python3 "$here/summary.py" "$dir/report.json" "$dir/expected.json"
}

# A job under one of slow-and-dead.sh's modes.
job_under() { EXPECTED=$dir/expected.json "$here/slow-and-dead.sh" "$dir/cluster" "$dir/job.yaml" "$1"; }
step_calm() { job_under calm; }
step_slow() { job_under slow; }
step_kill() { job_under kill; }

step_verify() { "$evenmatch" verify "$job" >/dev/null 2>&1; }

step_scan() { "$evenmatch" pairs "$job" --min-score "${MIN_SCORE:-15}" | wc -l; }

step_entities() { "$evenmatch" entities "$job" | wc -l; }

# Each node's peak resident memory, processor time and disk reads/writes so far, and the cluster's disk. Linux only.
step_usage() {
  local pid
  for pid in $("$evenmatch" cluster status --dir "$dir/cluster" --json | grep -oP '"pid" *: *\K[0-9]+'); do
    echo -n "$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status") MiB" \
      "$(awk '{ print ($14 + $15) / 100 }' "/proc/$pid/stat") s" \
      "$(awk '/^(read|write)_bytes/ { printf "%s%.1f", slash, $2 / 1e9; slash = "/" }' "/proc/$pid/io") GB, "
  done
  awk '$1 > peak { peak = $1 } END { printf "disk %d MiB (peak %d), ", $1, peak }' "$dir/disk"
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
