#!/usr/bin/env bash
# Times a job on a running local cluster: calm, with one follower at half speed, or with the leader
# and one more node killed in the middle of the match. Needs python3.
set -euo pipefail

if (($# < 3)); then
  echo "usage: $0 CLUSTER_FOLDER JOB.yaml calm|slow|kill:SECONDS_AFTER_SUBMIT ..." >&2
  exit 2
fi
dir=$1 job=$2
shift 2
evenmatch=${EVENMATCH:-$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/bin/evenmatch}
export EVENMATCH_CLUSTER=$dir/cluster.yaml

# Prints the process id of the last node that is (True) or is not (False) the leader.
pid_of() {
  "$evenmatch" cluster status --dir "$dir" --json |
    python3 -c "import json, sys
print([n['pid'] for n in json.load(sys.stdin)['nodes'] if n['leader'] == $1][-1])"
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

for mode in "$@"; do
  leader=$(pid_of True) follower=$(pid_of False) helper=''
  case $mode in
    calm) ;;
    slow) throttle "$follower" & helper=$! ;;
    kill:*) (sleep "${mode#kill:}" && kill -KILL "$leader" "$follower") & ;;
    *) echo "unknown mode $mode" >&2 && exit 2 ;;
  esac
  id=$("$evenmatch" run "$job" 2>/dev/null) || echo "the job did not commit" >&2
  [[ -z $helper ]] || kill "$helper"
  wait
  "$evenmatch" report "$id" --json | python3 -c "import json, sys
report = json.load(sys.stdin)
def spread(name):
    values = [worker[name] for worker in report['workers']]
    return max(values) * len(values) / sum(values)
print('$mode $id: %.2f s, %d pairs, max/mean comparisons %.3f, busy time %.3f'
      % (report['seconds']['total'], report['pairs'], spread('comparisons'), spread('busy_seconds')))"
done
