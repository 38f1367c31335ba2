#!/usr/bin/env bash
# Writes the archive of this name, given the launcher of release 0.7.0. It holds a node's folder, a
# backup, and that release's answers. Each answer's first line is the command that gave it.
set -euo pipefail
launcher=$(realpath "$1") archive=$(realpath "${0%.sh}.tar.gz") work=$(mktemp -d)
cd "$work"
em() { "$launcher" "$@"; }
trap 'em cluster stop --dir . && rm -rf "$work"' EXIT
export EVENMATCH_CLUSTER=cluster.yaml
em cluster start --dir . --nodes 1 --tolerate 0 --threads 1 --memory 512m
mkdir inputs answers

printf 'id,title,year\na,Emma,1815\nb,Emma,1815\nc,Emma,1816\nd,Emma,1\n' | em load d - --format csv
echo d | em delete d -
echo '{dataset: d, blocking: [[title]], compare: [{field: year, levels: [{exact: true, weight: 2}], else: -1}]}' |
  em run -

cat >inputs/people.yaml <<'END'
dataset: people
blocking: [[name]]
compare:
  - {field: name, levels: [{exact: true, rarer_than: 5, weight: 2}, {exact: true, weight: 1}]}
  - {field: year, levels: [{within: 1, weight: 1}], else: -20}
entities: {apart_below: -10}
END
# Four records share a name. Those with an id from 1 to 40 are of two distant years.
people() {
  echo id,name,year
  for id; do echo "$id,n$(((id - 1) / 4)),$((id <= 40 && id % 4 == 0 ? 1990 : 1950))"; done
}
people 2 45 900 >inputs/new.csv
em generate-marc --records 40 --out marc
cp marc/library1.mrc inputs
em preset marc21 --dataset books >inputs/books.yaml
em load books marc/*.mrc --source-per-file --replace
em publish "$(em run inputs/books.yaml)"

night() {
  people "$@" | em load people - --format csv --source s --replace
  job=$(em run inputs/people.yaml)
  em publish "$job"
}
night {1..200}
em override people --together s:1 s:4 --by Ann --reason 'a misprint'
em override people --together s:5 s:12
em override people --apart s:41 s:42
em credentials add --source library1 --out library1
night {1..196}
# The restart turns the log so far into a snapshot, so that both forms are stored.
em cluster restart --dir .
em override people --split s:45 s:46
em override people --together s:49 s:53
em override people --apart s:57 s:58
em override people --forget s:57 s:58
night {1..60} {65..196} 201
em revert people --idempotency-key back
night {1..60} {65..196} 201 202
printf '1\n2\n' | em delete books - --source library2
books=$(em run inputs/books.yaml)
em publish "$books"
em drop job "$books"
people {1..60} {69..196} 201 202 | em load people - --format csv --source s --replace

count=0
answer() { { echo "$*" && em "$@"; } >"answers/$((++count))"; }
answer records people
answer overrides people
answer pairs "$job"
answer entities "$job"
answer published people
answer published people --publication 4
answer changes people --since 1
answer merged people --since 2
answer entity people "$(em changes people --since 1 | grep ^s:53, | cut -d, -f2)"
answer find people name=n11
answer match people inputs/new.csv
answer revert people --idempotency-key back
answer published books
answer changes books --since 1
answer records books --source library2 --format marcxml
answer match books inputs/library1.mrc --source new

em backup backup
em cluster stop --dir .
tar --sparse --owner 0 --group 0 -czf "$archive" node1/{identity,raft,store} backup inputs answers
