#!/usr/bin/env bash
# Publishes MARC records on five new local nodes, serves them, and runs serve.py with any further options.
# Usage: serve.sh FOLDER|SCALE [OPTION...]    The folder has a file for each source. A scale is that of the MARC night.
set -euo pipefail
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
evenmatch=$here/../bin/evenmatch
dir=$(mktemp -d)
export EVENMATCH_CLUSTER=$dir/cluster/cluster.yaml
trap '"$evenmatch" cluster stop --dir "$dir/cluster" 2>/dev/null; rm -rf "$dir"' EXIT
"$evenmatch" cluster start --dir "$dir/cluster" --threads 5 --memory 6g 2>/dev/null

records=$1
if [[ ! -d $records ]]; then
  "$evenmatch" generate --marc --scale "$1" --out "$dir/night" >/dev/null 2>&1
  records=$dir/night/records
fi
"$evenmatch" load catalog "$records"/*.mrc* --source-pattern '([^/]+?)(?:-part[0-9]+)?[.]mrc[^/]*$' >/dev/null 2>&1
job=$("$evenmatch" preset marc21 --dataset catalog | "$evenmatch" run - 2>/dev/null)
"$evenmatch" publish "$job" >/dev/null 2>&1

exec {addresses}< <(exec "$evenmatch" serve catalog --port 0)
server=$!
read -r -u "$addresses" address
port=${address##*:}
python3 "$here/serve.py" "${port%/*}" "${@:2}" || failed=$?
kill "$server"
exit "${failed:-0}"
