"""Finds a table's duplicates without a cluster, by running the program's `dedupe`."""

import json
import os
import shutil
import subprocess
import tempfile
import warnings
from collections.abc import Iterable, Iterator
from importlib import metadata
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit
from urllib.request import url2pathname

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from .client import JobFile, job_text, to_arrow, to_parquet
from .connection import EvenmatchError

# The program gets the rows' numbers as ids, so that an id of any type comes back as it was.
_ROW = "evenmatch_row"
_WARNING = "Warning: "
_ERROR = "evenmatch: "


def dedupe(
    table: Any,
    *,
    id: str | None = None,
    source: str | None = None,
    link: bool | None = None,
    may_change: Iterable[str] = (),
    job: JobFile | None = None,
) -> pa.Table:
    """Each row's id and its `entity_id`, which is the id of its entity's first row.

    `id` names the column of ids. By default it is `id`, or else the index or the row's number.
    `source` names a column that tells which list each row is from. Ids then need to be unique
    only within a list, and `entity_id` is `SOURCE:ID`.
    `link` states whether no list has duplicates of its own. Lists that leave it in doubt need it.
    `may_change` names the columns in which duplicates often disagree.
    Without `job`, the job file is suggested. It is in the result's metadata, as `job_file`.
    """
    rows, id = _with_ids(table, id)
    if source is not None and source not in rows.column_names:
        raise _bad_input(f"the table has no column {source!r}")
    if link and source is None:
        raise _bad_input("link=True needs source=, the column that tells each row's list")
    names = rows.select([id] if source is None else [source, id])
    if any(column.null_count for column in names.columns):
        raise _bad_input(f"every row needs a value in {' and '.join(names.column_names)}")
    sources = None if source is None else names[source].cast(pa.string())
    labels = names[id]
    if sources is not None:
        labels = pc.binary_join_element_wise(sources, _as_text(labels), ":")
    if len(pc.unique(_stored(labels))) < len(labels):
        raise _bad_input(
            f"the column or index {id!r} has an id twice; name another with id=, or in pandas"
            " number the rows with reset_index(drop=True)"
        )

    if len(rows) < 2:
        return names.append_column("entity_id", labels)

    records = rows.drop_columns(names.column_names).append_column(_ROW, _numbers(len(rows)))
    if job is not None and not any(name.strip().lower() == "id" for name in records.column_names):
        records = records.append_column("id", _as_text(names[id]))
    lists = [records]
    if sources is not None:
        lists = [records.filter(pc.equal(sources, each)) for each in pc.unique(sources)]
    with tempfile.TemporaryDirectory(prefix="evenmatch-python-") as scratch:
        columns = [may_change] if isinstance(may_change, str) else list(may_change)
        out = _run(Path(scratch), lists, link, columns, job)
        first = _first_rows(pyarrow.csv.read_csv(out / "entities.csv"))
        job_file = (out / "job.yaml").read_bytes()
    result = names.append_column("entity_id", labels.take(first))
    return result.replace_schema_metadata({"job_file": job_file})


def _with_ids(table: Any, id: str | None) -> tuple[pa.Table, str]:
    # Only pandas has an index. Arrow keeps it as a column or as metadata, depending on its values.
    index = table.index if hasattr(table, "reset_index") else None
    rows = to_arrow(table) if index is None else _from_pandas(table)
    hidden = [name for name in rows.column_names if name.startswith("__index_level_")]
    rows = rows.drop_columns(hidden).replace_schema_metadata()
    if id is None:
        id = next((name for name in rows.column_names if name.strip().lower() == "id"), None)
    if id in rows.column_names:
        return rows, str(id)
    if index is None or index.nlevels > 1:
        if id is None:
            return rows.append_column("id", _numbers(len(rows))), "id"
    elif id in (None, index.name):
        name = "id" if index.name is None else str(index.name)
        return rows if name in rows.column_names else rows.append_column(
            name, pa.array(index)
        ), name
    raise _bad_input(f"the table has no column {id!r}")


def _stored(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Arrow compares a type such as UUID only as its bytes."""
    return column.cast(getattr(column.type, "storage_type", column.type))


def _as_text(column: pa.ChunkedArray) -> pa.ChunkedArray:
    if hasattr(column.type, "storage_type"):
        return pa.chunked_array([list(map(str, column.to_pylist()))], pa.string())
    try:
        return column.cast(pa.string())
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        texts = [
            each.hex() if isinstance(each, bytes) else str(each) for each in column.to_pylist()
        ]
        return pa.chunked_array([texts], pa.string())


def _from_pandas(frame: Any) -> pa.Table:
    """A column may mix numbers and texts, as those from a spreadsheet do. It becomes text."""
    mixed = []
    for name in frame.columns[frame.dtypes == "object"]:
        try:
            pa.array(frame[name])
        except (pa.ArrowInvalid, pa.ArrowTypeError):
            mixed.append(name)
    return pa.table(frame.astype(dict.fromkeys(mixed, "string")))


def _numbers(count: int) -> pa.Array:
    return pa.array(range(count), pa.int64())


def _run(
    folder: Path,
    lists: list[pa.Table],
    link: bool | None,
    may_change: list[str],
    job: JobFile | None,
) -> Path:
    out = folder / "out"
    command = [_program(), "dedupe", "--id", _ROW, "--out", str(out)]
    command += [f"--may-change={column}" for column in may_change]
    if link:
        command.append("--link")
    elif link is not None and job is None:
        command.append("--no-link")
    for number, records in enumerate(lists):
        file = folder / f"list{number}.parquet"
        file.write_bytes(to_parquet(records))
        command.append(str(file))
    if job is not None:
        (folder / "job.yaml").write_bytes(job_text(job))
        command += ["--job", str(folder / "job.yaml")]
    ended = subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, encoding="utf-8", errors="replace"
    )
    for line in ended.stderr.splitlines():
        if line.startswith(_WARNING):
            warnings.warn(line.removeprefix(_WARNING), stacklevel=3)
    if ended.returncode != 0:
        message = ended.stderr.split(_ERROR, 1)[-1].strip() or f"exit code {ended.returncode}"
        if "--link" in message:
            message += " (in Python, source= names the lists, link=True is --link,"
            message += " and link=False is --no-link)"
        kind = "bad_input" if ended.returncode == 2 else "job_ended"
        raise EvenmatchError({"kind": kind, "message": message})
    return out


def _first_rows(entities: pa.Table) -> pa.ChunkedArray:
    """By row, the first row of its entity."""
    row, entity = (
        pc.replace_substring_regex(entities[name], "^[^:]*:", "").cast(pa.int64())
        for name in ("id", "entity_id")
    )
    in_order = entity.take(pc.sort_indices(row))
    return pc.index_in(in_order, in_order)


def _program() -> str:
    """The one that `EVENMATCH` names, the one that this package came with, or that on the path."""
    named = os.environ.get("EVENMATCH")
    places = [named] if named else [*map(str, _launchers()), "evenmatch"]
    found = next(filter(None, map(shutil.which, places)), None)
    if found is None:
        raise FileNotFoundError(
            f"dedupe needs the program {named or 'evenmatch'}: unpack the release archive, and"
            " put its folder bin on the PATH or name its bin/evenmatch in EVENMATCH"
        )
    return found


def _launchers() -> Iterator[Path]:
    """Those beside this package's source, in a checkout or in the release archive."""
    sources = [Path(__file__).resolve().parents[1]]
    for installed in metadata.distributions(name="evenmatch"):
        origin = json.loads(installed.read_text("direct_url.json") or "{}")
        if "dir_info" in origin:
            sources.append(Path(url2pathname(urlsplit(origin["url"]).path)))
    for source in sources:
        if (source / "pyproject.toml").is_file():
            yield source.parent / "bin" / "evenmatch"


def _bad_input(message: str) -> EvenmatchError:
    return EvenmatchError({"kind": "bad_input", "message": message})
