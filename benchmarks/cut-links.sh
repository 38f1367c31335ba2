#!/usr/bin/env bash
# Times a small job while links between some nodes are cut, half cut or slow.
# Needs Linux, root, iproute2, nftables and python3, and for delays vde_switch and wirefilter.
# The nodes' network is private, and ends with the script.
# Usage: [NODES=5] [JOBS=2] [ROUND_TRIP=1100] cut-links.sh MODE...
#   calm      no fault
#   one       two followers lose each other
#   follower  a follower is killed, and another is cut off from the remaining two
#   leader    the leader is killed, and a follower is cut off from two of the other three
#   lost      the leader's machine falls silent
#   deaf      a follower and the leader lose each other
#   slow      the leader's round trips take ROUND_TRIP milliseconds
#   all-slow  every node's do
#   slow-worker  the last node's do
#   no-calls  the leader cannot call out on the nodes' own port, while Raft's port works
#   pair      the leader and a voter are cut off from the rest on that port alone
#   large     the last node's link drops large packets
#   large-leader  the leader's does
#   lag       a voter is cut off on Raft's port for 30 s, and two others are killed after `status --wait`
set -euo pipefail
if [[ $$ != 1 ]]; then
  exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
fi
evenmatch=${EVENMATCH:-$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/bin/evenmatch}
full=$("$evenmatch" run --help | grep -e --full || true) # Before 0.6.0, every job is full.
dir=$(mktemp -d)
trap '[[ -n ${KEEP:-} ]] || rm -rf "$dir"' EXIT
export EVENMATCH_CLUSTER=$dir/keys/cluster.yaml
nodes=${NODES:-5}
round_trip=${ROUND_TRIP:-1100}
seeds=$(seq -s, -f '10.200.0.%g:7400' "$nodes")
pids=()
ways=0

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

# Takes a node, a hook and the packets to drop there.
drop() {
  ip netns exec "node$1" nft "add table ip faults; add chain ip faults $2 { type filter hook $2 priority 0; };
    add rule ip faults $2 $3 drop"
}

# Cuts a node off from some others on one port.
cut_port() {
  local node=$1 port=$2 other side
  for other in "${@:3}"; do
    for side in sport dport; do drop "$node" input "ip saddr 10.200.0.$other tcp $side $port"; done
    for side in sport dport; do drop "$node" output "ip daddr 10.200.0.$other tcp $side $port"; done
  done
}

drop_large() {
  drop "$1" input 'ip saddr != 10.200.0.254 meta length > 1200'
  drop "$1" output 'ip daddr != 10.200.0.254 meta length > 1200'
}

# Leads a node's link through a program that holds each packet for so many milliseconds.
delay() {
  local way=w$((++ways))
  ip link add "$way" type bridge
  for tap in a b; do ip tuntap add "$way$tap" mode tap; done
  vde_switch --daemon --hub --tap "${way}a" --sock "$dir/$way" </dev/null >/dev/null 2>&1
  setsid -f sh -c "sleep infinity | wirefilter -v $dir/$way:tap://${way}b -d $2" </dev/null >/dev/null 2>&1
  ip link set "${way}a" master "$way" up
  ip link set "${way}b" master hub up
  ip link set "$way" up
  ip link set "node$1" master "$way"
}

run_job() {
  local start=$EPOCHREALTIME
  timeout 90 "$evenmatch" run ${full:+--full} "$dir/night/job.yaml" --patience 90 >/dev/null 2>&1 || echo -n ' no commit in'
  awk -v a="$start" -v b="$EPOCHREALTIME" 'BEGIN { printf " %.1f s", b - a }'
}

# Prints the nodes' numbers: the leader, the other voters, the rest.
numbers() {
  "$evenmatch" cluster status --json --wait 120 | python3 -c "import json, sys
print(*[n['name'][4:] for n in sorted(json.load(sys.stdin)['nodes'], key=lambda n: (-n['leader'], -n['voter']))])"
}

mount -t tmpfs run /run
ip link add hub address 02:00:00:00:00:01 type bridge
ip address add 10.200.0.254/24 dev hub
ip link set hub up
"$evenmatch" credentials create "$dir/keys" 2>/dev/null
for i in $(seq "$nodes"); do
  ip netns add "node$i"
  ip link add "node$i" type veth peer name eth0 netns "node$i"
  ip link set "node$i" master hub up
  ip -n "node$i" address add "10.200.0.$i/24" dev eth0
  ip -n "node$i" link set eth0 up
  ip -n "node$i" link set lo up
  start_node "$i"
done
"$evenmatch" cluster create --credentials "$dir/keys" --seeds "$seeds" --nodes "$nodes" >/dev/null
"$evenmatch" generate --scale 0.00003 --out "$dir/night" >/dev/null
"$evenmatch" load night "$dir"/night/records/* --source-pattern '([^/]+)-part[0-9]+[.]'

for mode; do
  read -ra order < <(numbers)
  read -r leader a b c d _ <<<"${order[*]}"
  dead=''
  echo -n "$mode:"
  case $mode in
    calm) ;;
    one) cut_link "$a" "$b" ;;
    follower) dead=$d ;;
    leader) dead=$leader ;;
    lost) for i in "${order[@]:1}"; do cut_link "$leader" "$i"; done ;;
    deaf) cut_link "$leader" "$a" ;;
    slow) delay "$leader" $((round_trip / 2)) ;;
    all-slow) for i in "${order[@]}"; do delay "$i" $((round_trip / 4)); done ;;
    slow-worker) delay "${order[-1]}" $((round_trip / 2)) ;;
    no-calls) drop "$leader" output 'tcp dport 7400' ;;
    pair) for i in $leader $a; do cut_port "$i" 7400 "${order[@]:2}"; done ;;
    large) drop_large "${order[-1]}" ;;
    large-leader) drop_large "$leader" ;;
    lag)
      cut_port "$a" 7401 "${order[@]}"
      run_job
      sleep 30
      ip netns exec "node$a" nft flush ruleset
      SECONDS=0
      read -r _ a b c _ < <(numbers)
      echo -n ", healed after $SECONDS s, then"
      dead="$b $c"
      kill -KILL "${pids[b]}" "${pids[c]}"
      ;;
    *) echo "unknown mode $mode" >&2 && exit 2 ;;
  esac
  if [[ $mode == follower || $mode == leader ]]; then
    cut_link "$a" "$b"
    cut_link "$a" "$c"
    kill -KILL "${pids[dead]}"
  fi
  for _ in $(seq "${JOBS:-2}"); do run_job; done
  echo
  for i in "${order[@]}"; do
    ip -n "node$i" neighbour flush dev eth0 nud permanent
    ip netns exec "node$i" nft flush ruleset
    ip link set "node$i" master hub
  done
  for i in $dead; do start_node "$i"; done
done
