#!/usr/bin/env bash
# One machine's part in the Meridian night on a real cluster. Run a step on all machines at once,
# or on one where it says so. night-costs.py then adds up the machines' --out folders, and
# night-phases.py shows where their time went. Linux only.
set -euo pipefail
shopt -s nullglob inherit_errexit
export LC_ALL=C

usage() {
  cat >&2 <<END
usage: $0 --night OPTIONS --expected DIR [--changes SHARE] [--sample N] [--skip N] expect:NIGHT...
       $0 --night OPTIONS --expected DIR [--changes SHARE] --index I --count N --host NAME
         --seeds H1,..,H5 --credentials DIR --data DIR --out DIR [--port P] [--node OPTIONS] STEP...
--night has options for generate, such as "--marc --scale 1", and --node has options for the node.
Machines and nights are numbered from 0. Each later night changes --changes of the records, by default 0.001.
  expect:NIGHT   no cluster: write the night's counts and sampled pairs to --expected, for the checks.
                 The sample has --sample ids, less the first --skip, which have the most pairs.
  start          all: start the node and create the cluster
  warm           all: wait for the end of the node's warm-up
  restart        any: restart the node, with EVENMATCH_JAVA_OPTS
  pipe           all: pipe this machine's parts of night 0 into load. A second call resumes.
  loaded         one: wait until all machines have loaded night 0
  write:NIGHT    all: write this machine's part of night 0, or of a later night's changes
  load:NIGHT     all: load and remove those files
  full:NAME      one: run a full job, keep its report as NAME.json.gz, and check its pair count
  next:NAME      one: the same with a job that must build on an earlier job
  check          one: compare the last job's sampled pairs with the expected pairs
  lookups        one: time the API's pairs of each sampled record
  entity         any: time look-ups of the sampled records' published entities
  verify         one: verify the last job
  entities       one: compute and store the last job's entities
  publish        one: publish the last job
  day:FILE       a machine without a node: play the day with the options of current.sh in FILE.
                 It prepares itself once the load has begun, and begins after the first publication.
  leader         one: print the leader, and the last job's busiest other worker
  die:SECONDS    any: kill the node so many seconds after the next job is seen to run
  collect        all: copy the machine's measurements and the end of the node's log to --out
  detach         any: run the steps that follow in the background
  await:SECONDS  any: print the output of those steps and exit as they did, or with 75 if they still run
END
  exit 2
}

die() {
  echo "$1" >&2
  exit 1
}

unset night expected index count host seeds credentials data out
changes=0.001 sample=200 skip=0 port=7400 node='' options=()
while [[ ${1:-} == --* ]]; do
  (($# >= 2)) || usage
  [[ $1 =~ ^--(night|expected|changes|sample|skip|index|count|host|port|node|seeds|credentials|data|out)$ ]] || usage
  declare "${1#--}=$2"
  options+=("$1" "$2")
  shift 2
done
[[ $# -gt 0 && -n ${night:-} && -n ${expected:-} ]] || usage

here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
evenmatch=$here/../bin/evenmatch
read -ra night_options <<<"$night"
read -ra node_options <<<"$node"
marc=''
[[ $night != *--marc* ]] || marc=marc

# Takes the night's number, and then further options.
generate() {
  local later=()
  (($1 == 0)) || later=(--night "$1" --changes "$changes")
  "$evenmatch" generate "${night_options[@]}" "${later[@]}" "${@:2}"
}

if [[ $1 == expect:* ]]; then
  mkdir -p "$expected"
  # Only --out gives the job file, so the smallest night is written for it.
  smallest=$(mktemp -d)
  "$evenmatch" generate ${marc:+--marc} --scale 0.000001 --out "$smallest" >/dev/null
  mv "$smallest/job.yaml" "$expected"
  rm -r "$smallest"
  for number in "${@#expect:}"; do
    rm -f "$expected/$number.sha256"
    generate "$number" >"$expected/$number.json"
    generate "$number" --sample "$sample" | tail -n "+$((skip + 1))" >"$expected/$number.ids"
    digest=$(generate "$number" --pairs-of "$expected/$number.ids" | sort | sha256sum)
    echo "$digest" >"$expected/$number.sha256"
  done
  exit
fi

[[ -n ${index:-} && -n ${count:-} && -n ${host:-} && -n ${seeds:-} &&
  -n ${credentials:-} && -n ${data:-} && -n ${out:-} ]] || usage
mkdir -p "$data" "$out"
export EVENMATCH_CLUSTER=$data/cluster.yaml

api_at() {
  curl -sSf --cacert "$credentials/ca.pem" --cert "$credentials/client.pem" \
    --key "$credentials/client.key" --connect-to "::$1:" "https://localhost:$port/$2" "${@:3}"
}

api() { api_at "$host" "$@"; }

last_job() { cat "$data/job"; }

# The expected file with this ending, for the night that was loaded last.
tonight() { echo "$expected/$(<"$data/loaded").$1"; }

# A starting node replaces its program, and has none for a moment. So this looks twice.
is_running() { has_program || { sleep 1 && has_program; }; }

has_program() { [[ -e /proc/$(<"$data/pid")/exe ]]; }

# Repeats a command until it succeeds, while the node runs.
wait_until() {
  until "$@" >/dev/null 2>&1; do
    is_running || die "the node has ended: $(tail -n 3 "$data/node.log")"
    sleep 0.5
  done
}

# Every second: the time, the machine's busy ticks, the node's ticks, its memory pages, its ticks outside
# the kernel, and the machine's ticks of waiting for a disk, of idling, and of being denied a processor.
watch_processor() {
  local stat user nice system idle disk irq soft stolen
  while read -ra stat <"/proc/$1/stat"; do
    read -r _ user nice system idle disk irq soft stolen _ </proc/stat
    echo "${EPOCHREALTIME%????} $((user + nice + system + irq + soft)) $((stat[13] + stat[14])) ${stat[23]}" \
      "${stat[13]} $disk $idle $stolen"
    sleep 1
  done
}

# Every three seconds: the time, and the MiB in the node's folder.
watch_disk() {
  while [[ -e /proc/$1/exe ]]; do
    echo "$EPOCHSECONDS $(du -sm "$data/node" | cut -f 1)"
    sleep 3
  done
}

start_node() {
  "$evenmatch" node --data "$data/node" --credentials "$credentials" --seeds "$seeds" \
    --advertise "$host:$port" "${node_options[@]}" </dev/null >>"$data/node.log" 2>&1 &
  local pid=$!
  echo "$pid" >"$data/pid"
  watch_processor "$pid" </dev/null >>"$data/usage" 2>/dev/null &
  watch_disk "$pid" </dev/null >>"$data/disk" 2>/dev/null &
}

# Takes the machine that this one's clients call.
connect() {
  chmod -R go= "$credentials"
  printf 'addresses: ["%s"]\nauthority: %s/ca.pem\ncertificate: %s/client.pem\nkey: %s/client.key\n' \
    "$1:$port" "$credentials" "$credentials" "$credentials" >"$EVENMATCH_CLUSTER"
}

step_start() {
  grep -m1 'model name' /proc/cpuinfo >"$out/processor" || true
  grep -m1 -oE 'avx512bw' /proc/cpuinfo >>"$out/processor" || true
  # Clients call this machine's node, which spreads the loads.
  connect "$host"
  # The first command makes the launcher's cache.
  "$evenmatch" --version >/dev/null
  start_node
  ((index > 0)) || "$evenmatch" cluster create --credentials "$credentials" --seeds "$seeds" --nodes "$count"
  wait_until api ready
}

step_warm() { wait_until grep -q 'warmed up' "$data/node.log"; }

step_restart() {
  ! is_running || kill "$(<"$data/pid")"
  while is_running; do sleep 0.2; done
  start_node
  wait_until api ready
}

first_records() { python3 -c 'import json, sys; print(json.load(sys.stdin)["records"])' <"$expected/0.json"; }

# A part has at most a million records, so that load can send a whole pipe again.
step_pipe() {
  local parts part sources source
  parts=$((count * ($(first_records) / count / 1000000 + 1)))
  for ((part = index; part < parts; part += count)); do
    sources=$(generate 0 --parts "$parts" --part "$part" --sources)
    for source in $sources; do
      ! grep -qsx "$part $source" "$data/piped" || continue
      generate 0 --parts "$parts" --part "$part" --print "$source" |
        quietly load night - --format "${marc:-jsonl}" --source "$source"
      echo "$part $source" >>"$data/piped"
    done
  done
  echo 0 >"$data/loaded"
}

has_all() {
  api v1/datasets/night | python3 -c 'import json, sys
sys.exit(sum(source["counts"]["records"] for source in json.load(sys.stdin)["sources"]) != int(sys.argv[1]))' "$1"
}

step_loaded() {
  local records
  records=$(first_records)
  until has_all "$records" 2>/dev/null; do sleep 2; done
  echo 0 >"$data/loaded"
}

# Runs a command of evenmatch, and shows its output only if it fails.
quietly() {
  "$evenmatch" "$@" >"$data/command.log" 2>&1 || die "$1 exited $?: $(tail -n 3 "$data/command.log")"
}

step_write() { generate "$1" --parts "$count" --part "$index" --out "$data/night" >/dev/null; }

step_load() {
  local folder=$data/night/night$1 files ids name
  (($1 > 0)) || folder=$data/night
  [[ -d $folder ]] || die "run write:$1 first"
  files=("$folder"/{records,changes}/*)
  ((${#files[@]} == 0)) || quietly load night "${files[@]}" --source-pattern '([^/]+)-part[0-9]+[.]'
  for ids in "$folder"/deleted/*; do
    name=${ids##*/}
    quietly delete night "$ids" --source "${name%-part*}"
  done
  rm -rf "${folder:?}"/{records,changes,deleted}
  echo "$1" >"$data/loaded"
}

# Takes the report's name, and then options for run.
run_job() {
  "$evenmatch" run "${@:2}" "$expected/job.yaml" >"$data/job"
  "$evenmatch" report "$(last_job)" --json >"$data/report.json"
  gzip <"$data/report.json" >"$out/$1.json.gz"
  python3 "$here/summary.py" "$data/report.json" "$(tonight json)"
}

step_full() { run_job "$1" --full; }

step_next() {
  run_job "$1"
  python3 -c 'import json, sys; why = json.load(sys.stdin)["full_because"]; sys.exit(why and f"RAN IN FULL: {why}")' \
    <"$data/report.json"
}

step_check() {
  local ids
  mapfile -t ids <"$(tonight ids)"
  "$evenmatch" pairs "$(last_job)" "${ids[@]/#/--record=}" >"$data/sampled.csv"
  [[ $(sort "$data/sampled.csv" | sha256sum) == "$(<"$(tonight sha256)")" ]] ||
    die "WRONG: the pairs in $data/sampled.csv differ from the brute force"
  echo "$(($(wc -l <"$data/sampled.csv") - 1)) pairs of ${#ids[@]} records equal the brute force"
}

step_lookups() {
  local job id start rows
  job=$(last_job)
  while read -r id; do
    start=$EPOCHREALTIME
    rows=$(api "v1/jobs/$job/pairs" --get --data-urlencode "record=$id" | wc -l)
    echo "$((rows - 1)) $(awk -v a="$start" -v b="$EPOCHREALTIME" 'BEGIN { print b - a }')"
  done <"$(tonight ids)" >"$out/lookups"
}

# One connection asks ten times for the entity of each sampled record.
step_entity() {
  local id urls=()
  for _ in {1..10}; do
    while read -r id; do
      urls+=(-o /dev/null "https://localhost:$port/v1/datasets/night/entity?record=$id")
    done <"$(tonight ids)"
  done
  api health -o /dev/null "${urls[@]}" -w '%{time_total}\n' | tail -n +2 >>"$out/entity"
}

step_verify() { "$evenmatch" verify "$(last_job)"; }

step_entities() { api "v1/jobs/$(last_job)/entities/parts" -o /dev/null; }

# The lines between the first and the last are about single sources.
step_publish() { "$evenmatch" publish "$(last_job)" 2>&1 | sed -n '1p;$p'; }

step_day() {
  local day
  read -ra day <"$1"
  [[ $marc ]] || day=(--five-fields "${day[@]}")
  connect "${seeds%%,*}"
  # All nodes have joined by then.
  until api_at "${seeds%%,*}" v1/datasets/night >/dev/null 2>&1; do sleep 2; done
  "$here/current.sh" --cluster "$EVENMATCH_CLUSTER" --dataset night --loaded --job "$expected/job.yaml" \
    "${day[@]}" 2>&1 | tee -a "$out/day"
}

step_leader() {
  api v1/cluster | python3 -c 'import json, sys
leader, = (node["name"] for node in json.load(sys.stdin)["nodes"] if node["leader"])
workers = [worker for worker in json.load(open(sys.argv[1]))["workers"] if worker["name"] != leader]
print("leader", leader)
print("worker", max(workers, key=lambda worker: worker["comparisons"])["name"])' "$data/report.json"
}

job_runs() { [[ $(api v1/jobs) =~ \"state\":\ ?\"running\" ]]; }

step_die() {
  wait_until job_runs
  sleep "$1"
  kill -KILL "$(<"$data/pid")"
  echo "$EPOCHREALTIME" >>"$out/killed"
}

step_collect() {
  local file
  for file in steps usage disk; do gzip <"$data/$file" >"$out/$file.gz"; done
  { grep 'RunningTask: ' "$data/node.log" || true; } | gzip >"$out/tasks.gz"
  { grep -E 'job=|is committed' "$data/node.log" || true; } | { grep -v 'RunningTask: ' || true; } | gzip >"$out/stages.gz"
  { grep -v ' DEBUG ' "$data/node.log" || true; } | tail -c 60000 | gzip >"$out/node.log.gz"
}

step_detach() {
  rm -f "$data/detached.status"
  {
    status=0
    "$0" "${options[@]}" "$@" || status=$?
    echo "$status" >"$data/detached.status"
  } </dev/null >"$data/detached.log" 2>&1 &
}

step_await() {
  local end=$((SECONDS + $1))
  while [[ ! -s $data/detached.status ]] && ((SECONDS < end)); do sleep 1; done
  cat "$data/detached.log"
  [[ -s $data/detached.status ]] || exit 75
  return "$(<"$data/detached.status")"
}

for step; do declare -F "step_${step%%:*}" >/dev/null || usage; done
while (($# > 0)); do
  step=$1 start=$EPOCHREALTIME
  shift
  if [[ $step == detach ]]; then
    step_detach "$@"
    break
  fi
  "step_${step%%:*}" "${step#*:}"
  [[ ! $step =~ ^(await|collect|die|leader) ]] || continue
  [[ ! $step =~ ^(check|lookups|verify|entities|publish)$ ]] || step+=:$(last_job)
  echo "$step $start $EPOCHREALTIME" >>"$data/steps"
  ((index > 0)) && [[ $step =~ ^(start|warm|pipe|write|load|entity$) ]] || echo "$step: $((EPOCHSECONDS - ${start%.*})) s"
done
