#!/usr/bin/env bash
# Times the Meridian night's job on a local five-node cluster, from submit to commit: the first job
# after the start, then a second. It uses only stable commands, so it runs unchanged on any commit.
set -euo pipefail
export LC_ALL=C

usage() {
  echo "usage: $0 [--scale S (0.0003)] [--base-port P (7400)] [--dir NEW_FOLDER]" \
    "[--threads T (1)] [--memory SIZE (1g)]" >&2
  exit 2
}

scale=0.0003 base_port=7400 dir='' threads=1 memory=1g
while (($#)); do
  (($# >= 2)) || usage
  case $1 in
    --scale) scale=$2 ;;
    --base-port) base_port=$2 ;;
    --dir) dir=$2 ;;
    --threads) threads=$2 ;;
    --memory) memory=$2 ;;
    *) usage ;;
  esac
  shift 2
done

evenmatch=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/bin/evenmatch

# The folder is deleted at the end, so it must be one that this script made.
if [[ -n $dir ]]; then mkdir "$dir"; else dir=$(mktemp -d); fi
export EVENMATCH_CLUSTER=$dir/cluster/cluster.yaml

stop_cluster() {
  [[ ! -d $dir/cluster ]] || "$evenmatch" cluster stop --dir "$dir/cluster" >&2
}
trap 'stop_cluster; echo "Failed. The data and logs are in $dir" >&2' EXIT

# Prints the top-level "pairs" of the JSON object on standard input.
pairs_in() {
  tr -d ' \n' | sed -E -e 's/^\{//' -e :inner -e 's/\{[^{}]*\}//g' -e 't inner' |
    sed -E 's/.*"pairs":([0-9]+).*/\1/'
}

# Runs the job, checks its pair count and prints its wall-clock seconds.
timed_job() {
  local start=$EPOCHREALTIME job end report found
  job=$("$evenmatch" run --full "$dir/night/job.yaml") || return
  end=$EPOCHREALTIME
  report=$("$evenmatch" report "$job" --json) || return
  tr -d ' \n' <<<"$report" | grep -oE '"seconds":\{[^}]*\}' >&2
  found=$(pairs_in <<<"$report")
  if [[ $found != "$expected" ]]; then
    echo "Job $job has $found pairs, but the generator counts $expected" >&2
    return 1
  fi
  awk -v start="$start" -v end="$end" 'BEGIN { printf "%.2f", end - start }'
}

expected=$("$evenmatch" generate --scale "$scale" --seed 1 --out "$dir/night" | pairs_in)
"$evenmatch" cluster start --dir "$dir/cluster" --nodes 5 --base-port "$base_port" \
  --threads "$threads" --memory "$memory" >&2
for file in "$dir"/night/records/*.jsonl; do
  name=${file##*/}
  "$evenmatch" load night "$file" --source "${name%%-*}" >&2
done

cold=$(timed_job)
warm=$(timed_job)

trap - EXIT
stop_cluster
rm -rf "$dir"
echo "pairs $expected"
echo "cold $cold seconds"
echo "warm $warm seconds"
