#!/usr/bin/env bash
# Loads each source's full dump, matches, writes the entities, and drops its own old jobs.
# With EXPORTS=FOLDER it also publishes, and writes merged MARC records and each source's changes.
# The night's unreadable records are listed in ENTITIES_FILE.rejects.csv.
# Needs evenmatch on the PATH, and EVENMATCH_CLUSTER. See nightly.md.
set -euo pipefail

if (($# < 4)); then
  echo "usage: [KEEP=7] [EXPORTS=FOLDER] $0 DATASET JOB.yaml ENTITIES_FILE DUMP..." >&2
  exit 2
fi
dataset=$1 job_file=$2 entities=$3 keep=${KEEP:-7}
shift 3
if [[ ! $keep =~ ^[1-9][0-9]*$ ]]; then
  echo "KEEP is the number of committed jobs to keep, and must be 1 or more" >&2
  exit 2
fi

# Writes each row of a CSV table to SOURCE.csv. A row goes on while one of its quotes is open.
split_by_source() {
  ulimit -n hard
  awk '
    NR == 1 { header = $0; next }
    quotes % 2 == 0 {
      file = substr($0, 1, index($0, ":") - 1) ".csv"
      sub(/^"/, "", file); gsub(/""/, "\"", file); gsub(/%/, "%25", file); gsub(/\//, "%2F", file)
      if (!(file in begun)) { begun[file]; print header >file }
    }
    { print >file; quotes += gsub(/"/, "") }
  '
}

# Prints what tells a publication from any other with its number, or nothing if there is none.
identify() {
  evenmatch publications "$dataset" |
    awk -v dataset="$dataset" -v number="$1" '$1 == number { print dataset, $1, $2, $3 }'
}

# Ends the night unless the cluster still has the very publication that a folder was written from.
require_known() {
  local folder=$EXPORTS/$1 known time
  known=$(identify "$1")
  if [[ -e $folder/publication ]]; then
    [[ $known && $known == "$(<"$folder/publication")" ]] && return
  elif [[ $known ]]; then
    # A folder of release 0.6.0 names no publication, but cannot be older than its own.
    read -r _ _ time _ <<<"$known"
    (($(date -d "$time" +%s) <= $(date -r "$folder" +%s))) && return
  fi
  echo "$folder is of a publication that $dataset no longer has, as after a restore, a trim or" \
    "a new cluster, so no changes can follow it. Move all folders out of $EXPORTS and run the" \
    "script again. It then exports everything, with which each library must replace what it has." >&2
  exit 2
}

# Libraries see a folder only once no power cut can take it back.
show_finished() {
  local number
  if [[ -d $EXPORTS/.finished ]]; then
    read -r _ number _ <"$EXPORTS/.finished/publication"
    sync -- "$EXPORTS"
    mv -T -- "$EXPORTS/.finished" "$EXPORTS/$number"
  fi
}

# A folder appears whole, and reaches back to the one before it, so a failed night leaves no gap.
export_publication() {
  local number=$1 draft=$EXPORTS/.unfinished since
  show_finished
  rm -rf -- "$draft"
  mkdir -p -- "$EXPORTS"
  since=$(cd -- "$EXPORTS" && printf '%s\n' 0 * | grep -xE '[0-9]+' | sort -n | tail -n 1)
  [[ $since == 0 ]] || require_known "$since"
  [[ $since != "$number" ]] || return 0
  mkdir -p -- "$draft/changes"
  identify "$number" >"$draft/publication"
  echo "$since" >"$draft/since"
  local span=("$dataset" --publication "$number" --since "$since")
  evenmatch changes "${span[@]}" | (cd -- "$draft/changes" && split_by_source)
  evenmatch merged "${span[@]}" --adapt --out "$draft/merged.mrc"
  (cd -- "$draft" && find . -exec sync -- {} +)
  mv -T -- "$draft" "$EXPORTS/.finished"
  show_finished
}

# Sets job. It is recorded with the time of its submission, since a new cluster gives out the same ids.
record_started_job() {
  job=$(tail -n +2 -- "$entities.started")
  if [[ $job ]]; then
    evenmatch jobs | awk -v job="$job" '$1 == job { print $1, $4 }' >>"$entities.jobs"
  fi
  rm -- "$entities.started"
}

# The list has the oldest job first. Unfinished jobs stay, and so do those that others started.
drop_old_jobs() {
  evenmatch jobs | RECORDED=$entities.jobs awk -v dataset="$dataset" -v keep="$keep" '
    BEGIN { while ((getline line <ENVIRON["RECORDED"]) > 0) own[line] = 1 }
    ($2 "") != (dataset "") || !(($1 " " $4) in own) { next }
    $3 == "failed" || $3 == "cancelled" { print $1 }
    $3 == "committed" { committed[++count] = $1 }
    END { for (i = 1; i <= count - keep; i++) print committed[i] }
  ' | while read -r old; do
    evenmatch drop job "$old"
  done
}

# Otherwise a night that runs late could put its dumps and entities on top of the next one's.
exec 9>"$entities.lock"
if ! flock -n 9; then
  echo "another night is still writing $entities" >&2
  exit 3
fi

# The first night's dumps start their sources, however often that night has to be run.
datasets=$(evenmatch datasets)
[[ $'\n'$datasets == *$'\n'"$dataset "* ]] || {
  printf '%s\n' "$dataset" "$@" >"$entities.first"
  sync -- "$entities.first" "$(dirname -- "$entities")"
}
options=(--source-per-file --replace --rejects "$entities.rejects.csv" --json)
if [[ -e $entities.first && $(<"$entities.first") == "$(printf '%s\n' "$dataset" "$@")" ]]; then
  options+=(--new-sources)
fi

# Exit code 1 with an error among the receipts: some dumps were refused. Their sources keep their
# records, so the night goes on.
loaded=0
receipts=$(evenmatch load "$dataset" "${options[@]}" -- "$@") || loaded=$?
[[ $loaded == 0 || ($loaded == 1 && $receipts == *'"error"'*) ]] || exit "$loaded"
((loaded != 0)) || rm -f -- "$entities.first"

# The job's id goes straight to a file, after the cluster's. If this night is cut off, the next
# records the job.
cluster=$(grep -s '^cluster:' -- "${EVENMATCH_CLUSTER:-}") || true
if [[ $cluster && -e $entities.started && $(head -n 1 -- "$entities.started") == "$cluster" ]]; then
  record_started_job
fi
echo "$cluster" >"$entities.started"
ran=0
evenmatch run "$job_file" >>"$entities.started" || ran=$?
record_started_job
((ran == 0)) || exit "$ran"
evenmatch entities "$job" --out "$entities"
drop_old_jobs

if [[ ${EXPORTS:-} ]]; then
  number=$(evenmatch publish "$job")
  export_publication "$number"
fi

exit "$loaded"
