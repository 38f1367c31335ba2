#!/usr/bin/env bash
# One machine's part in the Meridian night on a real cluster. Run a step on all machines at once,
# or on one where it says so. Machines are numbered from 0, and --scale defaults to count / 1000.
set -euo pipefail
export LC_ALL=C

usage() {
  cat >&2 <<END
usage: $0 --index I --count N --host NAME --seeds H1,..,H5 --credentials DIR --data DIR --out DIR
    [--scale S] [--memory SIZE] STEP...
  start          all: start the node, generate this machine's part, and create the cluster
  restart        any: restart the node, with EVENMATCH_JAVA_OPTS
  load           all: load this machine's part
  change         all: load changes to 1% of its records
  job:NAME       one: run the job, keep its report as NAME.json, and print a summary
  check:FILE     one: compare the last job's pairs of the ids in FILE with the SHA-256 in FILE.sha256
  lookups:FILE   one: time the API's pairs of one record, for the first 20 ids in FILE and for its last 100
  verify         one: verify the last job
  entities       one: compute and store the last job's entities
  leader         one: print the leader's name
END
  exit 2
}

unset index count scale memory host seeds credentials data out
while [[ ${1:-} == --* ]]; do
  (($# >= 2)) || usage
  case $1 in
    --index | --count | --scale | --memory | --host | --seeds | --credentials | --data | --out) declare "${1#--}=$2" ;;
    *) usage ;;
  esac
  shift 2
done
[[ $# -gt 0 && -n ${index:-} && -n ${count:-} && -n ${host:-} && -n ${seeds:-} &&
  -n ${credentials:-} && -n ${data:-} && -n ${out:-} ]] || usage

here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
evenmatch=$here/../bin/evenmatch
scale=${scale:-$(awk -v count="$count" 'BEGIN { print count / 1000 }')}
export EVENMATCH_CLUSTER=$data/cluster.yaml

generate() { "$evenmatch" generate --scale "$scale" --parts "$count" --part "$index" --out "$data/night" "$@"; }

api() {
  curl -sSf --cacert "$credentials/ca.pem" --cert "$credentials/client.pem" \
    --key "$credentials/client.key" "https://localhost:7400/$1" "${@:2}"
}

last_job() { "$evenmatch" jobs | grep -oE 'job-[0-9]+' | sort -t- -k2n | tail -n 1; }

# Every two seconds: time, the machine's busy and idle ticks, the node's ticks, and its memory pages.
watch_node() {
  local stat user nice system idle wait irq soft
  while read -ra stat <"/proc/$1/stat"; do
    read -r _ user nice system idle wait irq soft _ </proc/stat
    echo "$EPOCHSECONDS $((user + nice + system + irq + soft)) $((idle + wait)) $((stat[13] + stat[14])) ${stat[23]}"
    sleep 2
  done
}

start_node() {
  "$evenmatch" node --data "$data/node" --credentials "$credentials" --seeds "$seeds" \
    --advertise "$host" ${memory:+--memory "$memory"} </dev/null >>"$data/node.log" 2>&1 &
  echo $! >"$data/pid"
  watch_node $! </dev/null >>"$out/usage" 2>/dev/null &
}

step_start() {
  mkdir -p "$data" "$out"
  chmod -R go= "$credentials"
  grep -m1 'model name' /proc/cpuinfo >"$out/processor"
  grep -m1 -oE 'avx512bw' /proc/cpuinfo >>"$out/processor" || true
  # Clients call this machine's node, which spreads the loads.
  printf 'addresses: ["%s:7400"]\nauthority: %s/ca.pem\ncertificate: %s/client.pem\nkey: %s/client.key\n' \
    "$host" "$credentials" "$credentials" "$credentials" >"$EVENMATCH_CLUSTER"
  start_node
  ((index > 0)) || "$evenmatch" cluster create --credentials "$credentials" --seeds "$seeds" --nodes "$count"
  generate >"$data/night.json"
  generate --changes 0.01 >"$data/changed.json"
  "$evenmatch" --version >/dev/null
  until api ready -o /dev/null 2>/dev/null; do sleep 1; done
}

step_restart() {
  local pid
  pid=$(<"$data/pid")
  kill "$pid" 2>/dev/null || true
  while [[ -e /proc/$pid/exe ]]; do sleep 0.2; done
  start_node
  until api ready -o /dev/null 2>/dev/null; do sleep 1; done
}

# Loads each file of a folder as its source's batch.
load_folder() {
  local start=$EPOCHREALTIME files
  mapfile -t files < <(find "$data/night/$1" -name '*.jsonl')
  ((${#files[@]} == 0)) ||
    "$evenmatch" load night "${files[@]}" --source-pattern '([^/]+)-part[0-9]+[.]jsonl$' 2>&1 |
    { grep -v ': Saved' || true; }
  echo "$start $EPOCHREALTIME" >"$out/load-$1"
  rm -r "${data:?}/night/$1"
}

step_load() {
  load_folder records
  cp "$data/night.json" "$data/expected.json"
}

step_change() {
  load_folder changes
  cp "$data/changed.json" "$data/expected.json"
}

step_job() {
  local job
  job=$("$evenmatch" run --full "$data/night/job.yaml")
  "$evenmatch" report "$job" --json >"$out/$1.json"
  python3 "$here/summary.py" "$out/$1.json" "$data/expected.json"
}

step_check() {
  local ids
  mapfile -t ids <"$1"
  "$evenmatch" pairs "$(last_job)" "${ids[@]/#/--record=}" >"$data/sampled.csv"
  [[ $(sort "$data/sampled.csv" | sha256sum) == "$(<"$1.sha256")" ]]
  echo "$(($(wc -l <"$data/sampled.csv") - 1)) pairs of ${#ids[@]} records equal the brute force"
}

step_lookups() {
  local job id start
  job=$(last_job)
  while read -r id; do
    start=$EPOCHREALTIME
    rows=$(api "v1/jobs/$job/pairs" --get --data-urlencode "record=$id" | wc -l)
    echo "$((rows - 1)) $(awk -v a="$start" -v b="$EPOCHREALTIME" 'BEGIN { print b - a }')"
  done < <(head -n 20 "$1" && tail -n 100 "$1") >"$out/lookups"
}

step_verify() { "$evenmatch" verify "$(last_job)"; }

step_entities() { api "v1/jobs/$(last_job)/entities/parts" | cut -c 1-200; }

step_leader() { "$evenmatch" cluster status --cluster "$credentials/cluster.yaml" | grep leader; }

for step; do
  start=$SECONDS
  declare -F "step_${step%%:*}" >/dev/null || usage
  "step_${step%%:*}" "${step#*:}"
  ((index > 0)) && [[ $step =~ ^(start|load|change)$ ]] || echo "$step: $((SECONDS - start)) s"
done
