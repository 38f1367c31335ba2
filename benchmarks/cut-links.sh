#!/usr/bin/env bash
# Times a small job on five nodes while links between some of them drop every packet.
# Needs Linux, root, iproute2 and python3. The nodes' network is private, and ends with the script.
# Usage: cut-links.sh MODE...
#   calm      no fault
#   one       two followers lose each other
#   follower  a follower is killed, and another is cut off from the remaining two
#   leader    the leader is killed, and a follower is cut off from two of the other three
#   lost      the leader's machine falls silent
#   deaf      a follower and the leader lose each other
set -euo pipefail
if [[ $$ != 1 ]]; then
  exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi
evenmatch=${EVENMATCH:-$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/bin/evenmatch}
dir=$(mktemp -d)
trap '[[ -n ${KEEP:-} ]] || rm -rf "$dir"' EXIT
export EVENMATCH_CLUSTER=$dir/keys/cluster.yaml
seeds=$(seq -s, -f '10.200.0.%g:7400' 5)
pids=()

start_node() {
  ip netns exec "node$1" "$evenmatch" node --name "node$1" --data "$dir/node$1" --seeds "$seeds" \
    --listen "10.200.0.$1:7400" --credentials "$dir/keys" --threads 1 --memory 768m >>"$dir/node$1.log" 2>&1 &
  pids[$1]=$!
  disown
}

# Packets for the other node go to a hardware address that nobody has.
cut_link() {
  ip -n "node$1" neighbour replace "10.200.0.$2" lladdr 02:00:00:00:00:99 dev eth0 nud permanent
  ip -n "node$2" neighbour replace "10.200.0.$1" lladdr 02:00:00:00:00:99 dev eth0 nud permanent
}

# Prints the nodes' numbers, the leader's first.
numbers() {
  "$evenmatch" cluster status --json --wait 120 | python3 -c "import json, sys
print(*[n['name'][4:] for n in sorted(json.load(sys.stdin)['nodes'], key=lambda n: not n['leader'])])"
}

mount -t tmpfs run /run
ip link add hub type bridge
ip address add 10.200.0.254/24 dev hub
ip link set hub up
"$evenmatch" credentials create "$dir/keys" 2>/dev/null
for i in 1 2 3 4 5; do
  ip netns add "node$i"
  ip link add "node$i" type veth peer name eth0 netns "node$i"
  ip link set "node$i" master hub up
  ip -n "node$i" address add "10.200.0.$i/24" dev eth0
  ip -n "node$i" link set eth0 up
  ip -n "node$i" link set lo up
  start_node "$i"
done
"$evenmatch" cluster create --credentials "$dir/keys" --seeds "$seeds" --nodes 5 >/dev/null
"$evenmatch" generate --scale 0.00003 --out "$dir/night" >/dev/null
"$evenmatch" load night "$dir"/night/records/* --source night

for mode; do
  read -r leader a b c d < <(numbers)
  dead=''
  case $mode in
    calm) ;;
    one) cut_link "$a" "$b" ;;
    follower) dead=$d ;;
    leader) dead=$leader ;;
    lost) for i in $a $b $c $d; do cut_link "$leader" "$i"; done ;;
    deaf) cut_link "$leader" "$a" ;;
    *) echo "unknown mode $mode" >&2 && exit 2 ;;
  esac
  if [[ -n $dead ]]; then
    cut_link "$a" "$b"
    cut_link "$a" "$c"
    kill -KILL "${pids[dead]}"
  fi
  echo -n "$mode:"
  for _ in 1 2; do
    start=$EPOCHREALTIME
    timeout 90 "$evenmatch" run "$dir/night/job.yaml" --patience 90 >/dev/null 2>&1 || echo -n ' no commit in'
    awk -v a="$start" -v b="$EPOCHREALTIME" 'BEGIN { printf " %.1f s", b - a }'
  done
  echo
  for i in 1 2 3 4 5; do ip -n "node$i" neighbour flush dev eth0 nud permanent; done
  [[ -z $dead ]] || start_node "$dead"
done
