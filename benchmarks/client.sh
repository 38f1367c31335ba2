#!/usr/bin/env bash
# Times what a user waits for besides the main job, on a local five-node cluster: a command that
# does nothing, a job on 1,000 records, exports, and a job while it is being watched.
# usage: benchmarks/client.sh [BASE_PORT (7400)] [ROUNDS (5)] ["STEPS" (idle small exports watched)]
# It needs curl. EVENMATCH names another checkout's launcher.
set -euo pipefail
export LC_ALL=C
port=${1:-7400} rounds=${2:-5} steps=${3:-idle small exports watched}
evenmatch=${EVENMATCH:-$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/bin/evenmatch}
full=$("$evenmatch" run --help | grep -e --full || true) # Before 0.6.0, every job is full.
dir=$(mktemp -d)
cd "$dir"
export EVENMATCH_CLUSTER=$dir/cluster/cluster.yaml
trap '"$evenmatch" cluster stop --dir "$dir/cluster"; rm -rf "$dir"' EXIT

# Prints a label, then the wall-clock seconds of a command and the processor seconds of the client.
timed() {
  local TIMEFORMAT="$1: %R s, client processor %U + %S s"
  shift
  { time "$@" >/dev/null 2>error.txt; } 2>&1 || { cat error.txt >&2 && false; }
}

api() {
  curl --silent --fail --cacert cluster/credentials/ca.pem \
    --cert cluster/credentials/read-only.pem --key cluster/credentials/read-only.key "$@"
}

# Prints the address of a path on each node.
everywhere() {
  for node in 0 1 2 3 4; do echo "https://localhost:$((port + 2 * node))$1"; done
}

node_seconds() {
  # shellcheck disable=SC2046
  api $(everywhere /metrics) | awk '/^evenmatch_cpu_seconds_total/ { sum += $2 } END { print sum }'
}

load() {
  "$evenmatch" generate --scale "$2" --out "$1" >/dev/null
  sed -i.old "s/^dataset: .*/dataset: $1/" "$1/job.yaml"
  for file in "$1"/records/*; do
    name=${file##*/}
    "$evenmatch" load "$1" "$file" --source "${name%%-*}" 2>/dev/null
  done
}

# Runs a job. If asked, it sends the requests of an open job page, which polls every 2 seconds,
# and scrapes every node every 6 seconds, each time on new connections.
job() {
  local id waiter tick=0
  id=$("$evenmatch" run ${full:+--full} big/job.yaml --detach)
  "$evenmatch" wait "$id" 2>/dev/null &
  waiter=$!
  while [[ $1 == watched ]] && kill -0 $waiter 2>/dev/null; do
    api "https://localhost:$port/v1/jobs/$id" "https://localhost:$port/v1/jobs/$id/report" >/dev/null
    ((tick++ % 3)) || node_seconds >/dev/null
    sleep 2
  done
  wait $waiter
  echo "$1 job: $(api "https://localhost:$port/v1/jobs/$id" | grep -oE '"seconds":[0-9.]+')"
  "$evenmatch" drop job "$id" 2>/dev/null
}

step_idle() {
  for _ in $(seq "$rounds"); do timed "jobs" "$evenmatch" jobs; done
}

step_small() {
  load night 0.0001
  sed 's/^dataset: .*/dataset: small/' night/job.yaml >small.yaml
  for _ in $(seq "$rounds"); do
    head -n 1000 night/records/lib0000-* | "$evenmatch" load small - --format jsonl 2>/dev/null
    timed "run on 1,000 records" "$evenmatch" run ${full:+--full} small.yaml
    sed 's/^/  /' error.txt
  done
}

step_exports() {
  load exported 0.0001
  id=$("$evenmatch" run ${full:+--full} exported/job.yaml)
  "$evenmatch" report "$id" | grep Pairs
  for out in parts/ parts/ pairs.parquet pairs.csv; do
    before=$(node_seconds)
    timed "pairs --out $out" "$evenmatch" pairs "$id" --out "$out"
    echo "  nodes' processor $(awk "BEGIN { print $(node_seconds) - $before }") s, $(du -sh "$out")"
    rm -r "$out"
  done
}

step_watched() {
  load big 0.002
  job first
  for _ in $(seq "$rounds"); do
    job alone
    job watched
  done
}

"$evenmatch" cluster start --dir cluster --base-port "$port" --threads 1 --memory 1g
for step in $steps; do "step_$step"; done
