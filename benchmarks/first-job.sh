#!/usr/bin/env bash
# Times the first job after a start, and a second, on five nodes that each have one core and 4 GiB,
# as the night's machines do. Linux only. EVENMATCH names another checkout's launcher.
# usage: benchmarks/first-job.sh [CORES (0 1 2 3 4)] [SCALE (0.005)] [BASE_PORT (7400)]
set -euo pipefail
export LC_ALL=C
read -ra cores <<<"${1:-0 1 2 3 4}"
scale=${2:-0.005} port=${3:-7400}
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
evenmatch=${EVENMATCH:-$here/../bin/evenmatch}
full=$("$evenmatch" run --help | grep -e --full || true) # Before 0.6.0, every job is full.
dir=$(mktemp -d)
cd "$dir"
trap 'kill $(jobs -p); wait; rm -rf "$dir"' EXIT

seeds=$(seq -s , -f 127.0.0.1:%g "$port" 2 $((port + 8)))
"$evenmatch" credentials create keys >/dev/null 2>&1
for node in 0 1 2 3 4; do
  taskset -c "${cores[node]}" "$evenmatch" node --data "node$node" --credentials keys --memory 3480m \
    --listen "127.0.0.1:$((port + 2 * node))" --seeds "$seeds" >"node$node.log" 2>&1 &
done
"$evenmatch" cluster create --credentials keys --seeds "$seeds" >/dev/null 2>&1
echo "start: $SECONDS s"
export EVENMATCH_CLUSTER=$dir/keys/cluster.yaml
"$evenmatch" generate --scale "$scale" --parts 5 --out night >expected.json
sleep 20
find night/records -name '*.jsonl' -print0 | xargs -0 -n 1 -P 5 bash -c \
  'name=${1##*/}; "$0" load night "$1" --source "${name%%-*}" 2>/dev/null' "$evenmatch"

for _ in 1 2; do
  "$evenmatch" report "$("$evenmatch" run ${full:+--full} night/job.yaml 2>/dev/null)" --json >report.json
  python3 "$here/summary.py" report.json expected.json | sed -n 1,2p
done
