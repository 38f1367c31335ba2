# shellcheck shell=bash disable=SC2154
# Builds a checkout's jar if it is missing or stale. The release archive has no need of this.
# bin/evenmatch sources it, having set $root, $jdk and $jar and defined die and locked.

digest=$root/target/sources.digest

sources_digest() {
  (cd "$root" && find pom.xml modules/*/pom.xml modules/*/src/main -type f | LC_ALL=C sort | xargs cksum | cksum)
}

# Notes which sources the jar was built from. Copying a checkout changes file times, but not this.
stamp() {
  echo "$1 $(cksum <"$jar")" >"$digest"
}

is_fresh() {
  [[ -f $jar && -d $root/target/lib && ! -e $root/target/building ]] || return 1
  local sources=("$root/pom.xml" "$root"/modules/*/pom.xml "$root"/modules/*/src/main)
  if [[ -z $(find "${sources[@]}" -newer "$jar" -print -quit) ]]; then
    [[ ! $digest -ot $jar || ! -w $root/target ]] || stamp "$(sources_digest)"
  else
    [[ -f $digest && $(<"$digest") == "$(sources_digest) $(cksum <"$jar")" ]]
  fi
}

build() {
  is_fresh && return
  local log=$root/target/build.log sources
  if ! command -v mvn >/dev/null; then
    [[ -f $jar ]] || die "Maven is needed to build a checkout"
    echo "evenmatch: Maven not found; running the last build, which may be stale" >&2
    return
  fi
  echo "Building Evenmatch..." >&2
  sources=$(sources_digest)
  touch "$root/target/building"
  # Running nodes keep the old jar open, so it must not be overwritten in place.
  [[ ! -f $jar ]] || mv "$jar" "$jar.old"
  if JAVA_HOME=$jdk mvn --batch-mode --quiet --file "$root/pom.xml" --projects :evenmatch-cli \
    --also-make --threads 1C -Dmaven.test.skip -Dassembly.skipAssembly package </dev/null >"$log" 2>&1 9>&-; then
    stamp "$sources"
    rm -f "$jar.old" "$root/target/building"
    return
  fi
  [[ ! -f $jar.old ]] || mv "$jar.old" "$jar"
  if [[ -f $jar ]] && grep -qE 'Could not (resolve|transfer)|could not be resolved' "$log"; then
    echo "evenmatch: Maven is offline; running the last build, which may be stale" >&2
    rm -f "$root/target/building"
    return
  fi
  grep -v 'WARNING: ' "$log" >&2
  die "the build failed"
}

if ! is_fresh; then
  mkdir -p "$root/target"
  locked "$root/target/build.lock" build
fi
