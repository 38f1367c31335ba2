#!/usr/bin/env bash
# Times loads on new local clusters of five nodes: wall-clock and processor seconds. Linux only.
# Usage: loads.sh FOLDER CASE...    (peers.sh inputs FOLDER writes the large files; the rest is made here)
# Cases: csv, jsonl, parquet and marc on 15 cores; sources on 4; night, as five one-core machines.
# EVENMATCH names another build's launcher. Each case is loaded ROUNDS (2) times, and those on 15 cores share a cluster.
set -euo pipefail
export LC_ALL=C
evenmatch=${EVENMATCH:-$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/bin/evenmatch}
in=$1
shift
dir=$(mktemp -d)
port=${PORT:-7400}
export EVENMATCH_CLUSTER=$dir/cluster/cluster.yaml
trap '"$evenmatch" cluster stop --dir "$dir/cluster" 2>/dev/null || true; rm -rf "$dir"' EXIT

node_seconds() {
  for pid in "${nodes[@]}"; do cat "/proc/$pid/stat"; done |
    awk -v hertz="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { print sum / hertz }'
}

# Starts nodes of so many threads on so many cores, and waits for their warm-up.
start() {
  local before
  cores=0-$(($1 - 1))
  taskset -c "$cores" "$evenmatch" cluster start --dir "$dir/cluster" --base-port "$port" \
    --threads "$2" --memory "${MEMORY:-2g}" 2>/dev/null
  mapfile -t nodes < <("$evenmatch" cluster status --dir "$dir/cluster" --json | grep -oP '"pid" *: *\K[0-9]+')
  for _ in $(seq "${WARM_UP:-60}"); do
    before=$(node_seconds)
    sleep 1
    awk -v before="$before" -v now="$(node_seconds)" 'BEGIN { exit now - before < 0.6 }' || break
  done
}

load() { taskset -c "$cores" "$evenmatch" load "$@"; }

make_inputs() {
  case $1 in
    marc) "$evenmatch" generate-marc --records 1000000 --libraries 10 --out "$in/marc" ;;
    sources)
      mkdir "$in/sources"
      for i in $(seq 4000); do printf 'id,title\n1,a%d\n2,b%d\n3,c%d\n' "$i" "$i" "$i" >"$in/sources/s$i.csv"; done
      ;;
    night) for i in 0 1 2 3 4; do "$evenmatch" generate --parts 1000 --scale 1 --part $((100 * i + 7)) --out "$in/night/$i"; done ;;
    *) ;;
  esac
}

# Each client calls its own node, and shares one core with it.
load_night() {
  local i clients=()
  for i in 0 1 2 3 4; do
    taskset -a -p -c "$i" "${nodes[i]}"
    sed "/^addresses/,/^[a-z]/{/^ *-/d}; s/^addresses.*/addresses: [\"127.0.0.1:$((port + 2 * i))\"]/" \
      "$EVENMATCH_CLUSTER" >"$dir/cluster/$i.yaml"
    cores=$i EVENMATCH_CLUSTER=$dir/cluster/$i.yaml \
      load "$1" "$in/night/$i"/records/*.jsonl --source-pattern '([^/]+)-part[0-9]+[.]jsonl$' &
    clients+=($!)
  done
  for i in "${clients[@]}"; do wait "$i"; done
}

run() {
  case $1 in
    marc) load "$2" "$in"/marc/*.mrc --source-per-file ;;
    sources) load "$2" "$in"/sources/*.csv --source-per-file ;;
    night) load_night "$2" ;;
    *) load "$2" "$in/small.$1" ;;
  esac
}

TIMEFORMAT='%R %U %S'
running=
for case; do
  [[ -e $in/$case ]] || make_inputs "$case" >/dev/null 2>&1
  case $case in
    sources) shape='4 1' ;;
    night) shape='5 1' ;;
    *) shape='15 3' ;;
  esac
  if [[ $shape != "$running" ]]; then
    [[ -z $running ]] || "$evenmatch" cluster stop --dir "$dir/cluster" 2>/dev/null
    rm -rf "$dir/cluster"
    start "${shape% *}" "${shape#* }"
    running=$shape
  fi
  for round in $(seq "${ROUNDS:-2}"); do
    before=$(node_seconds)
    times=$({ time run "$case" "$case$round" >"$dir/out" 2>&1; } 2>&1) || { tail "$dir/out" >&2 && false; }
    awk -v label="$case $round" '{ printf "%s: %.1f s; nodes %.1f, client %.1f\n", label, $1, $5 - $4, $2 + $3 }' \
      <<<"$times $before $(node_seconds)"
  done
done
