#!/usr/bin/env bash
# Times a job on a running local cluster, once for each mode, and drops it. Needs Linux and python3.
#   calm  no fault
#   slow  one follower runs at half speed
#   kill  the leader and a follower are killed halfway through the match, and restarted after the job
#   hang  the same two are stopped instead, and go on after the job. AT=SECONDS sets the moment of either fault.
# With PIN=1, each node runs on one core of its own. EXPECTED may name the generator's JSON, to check the pair count.
set -euo pipefail

if (($# < 3)); then
  echo "usage: $0 CLUSTER_FOLDER JOB.yaml calm|slow|kill|hang ..." >&2
  exit 2
fi
dir=$1 job=$2
shift 2
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
evenmatch=${EVENMATCH:-$here/../bin/evenmatch}
full=$("$evenmatch" run --help | grep -e --full || true) # Before 0.6.0, every job is full.
export EVENMATCH_CLUSTER=$dir/cluster.yaml

# Waits until the cluster has healed, and prints the nodes' process ids, the leader's first.
processes() {
  "$evenmatch" cluster status --dir "$dir" --json --wait 300 | python3 -c "import json, sys
print(*[n['pid'] for n in sorted(json.load(sys.stdin)['nodes'], key=lambda n: not n['leader'])])"
}

pin() {
  python3 -c "import os, subprocess, sys
for pid, core in zip(sys.argv[1:], sorted(os.sched_getaffinity(0))):
    subprocess.run(['taskset', '-apc', str(core), pid], capture_output=True)" "$@"
}

# Stops a process for 20 ms out of every 40, until this function's own process is ended.
throttle() {
  exec python3 -c "import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
try:
    while True:
        os.kill($1, signal.SIGSTOP); time.sleep(0.02); os.kill($1, signal.SIGCONT); time.sleep(0.02)
finally:
    os.kill($1, signal.SIGCONT)"
}

# Fails once the job's match is half done, and prints how old the job is then.
before_halfway() {
  "$evenmatch" report "$1" --json | python3 -c "import json, sys
report = json.load(sys.stdin)
if report['phase'] == 'match' and report['progress'] >= 0.5 or report['state'] not in ('queued', 'running'):
    print('killing at %.1f s' % report['seconds']['total'])
    sys.exit(1)"
}

for mode; do
  [[ $mode =~ ^(calm|slow|kill|hang)$ ]] || { echo "unknown mode $mode" >&2 && exit 2; }
  echo "== $mode"
  read -ra pids < <(processes)
  [[ -z ${PIN:-} ]] || pin "${pids[@]}"
  if [[ $mode == slow ]]; then
    throttle "${pids[-1]}" &
    helper=$!
  fi
  id=$("$evenmatch" run ${full:+--full} "$job" --detach 2>/dev/null)
  if [[ $mode =~ kill|hang ]]; then
    if [[ -n ${AT:-} ]]; then sleep "$AT"; else while before_halfway "$id"; do sleep 0.5; done; fi
    kill -"$([[ $mode == kill ]] && echo KILL || echo STOP)" "${pids[0]}" "${pids[-1]}"
  fi
  "$evenmatch" wait "$id" >/dev/null 2>&1 || echo "the job did not commit" >&2
  [[ $mode != slow ]] || kill "$helper"
  [[ $mode != hang ]] || kill -CONT "${pids[0]}" "${pids[-1]}"
  wait
  python3 "$here/summary.py" <("$evenmatch" report "$id" --json) ${EXPECTED:+"$EXPECTED"}
  "$evenmatch" drop job "$id" 2>/dev/null
  [[ $mode != kill ]] || "$evenmatch" cluster start --dir "$dir" >/dev/null 2>&1
done
