#!/usr/bin/env bash
# Times Evenmatch beside DuckDB and Splink. Usage: peers.sh SCRATCH_FOLDER [--help | options]
# Or times jobs of unusual shapes: peers.sh shapes [--help | options]
# Or writes the inputs of load-and-read.sh: peers.sh inputs FOLDER
# The peers come from conda-forge through micromamba, unless PYTHON names a Python that has them.
set -euo pipefail
here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
if [[ -z ${PYTHON:-} ]]; then
  peers=${XDG_CACHE_HOME:-$HOME/.cache}/evenmatch/peers
  PYTHON=$peers/bin/python
  [[ -x $PYTHON ]] ||
    micromamba create -q -y -p "$peers" -c conda-forge python pyarrow numpy python-duckdb splink rapidfuzz >&2
fi
[[ ${1:-} != shapes ]] || exec "$PYTHON" "$here/peers/time_shapes.py" "${@:2}"
[[ ${1:-} != inputs ]] || exec "$PYTHON" "$here/peers/inputs.py" "${@:2}"
exec "$PYTHON" "$here/peers/compare.py" "$@"
