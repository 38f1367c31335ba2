"""The commands, each as one or two requests of the HTTP API."""

import json
import os
import uuid
import warnings
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq

from .connection import Connection, EvenmatchError

_WAIT_SECONDS = 20


class Client:
    """A cluster. Tables go in as anything that `pyarrow.table` takes, and come out as Arrow."""

    def __init__(
        self,
        connection_file: str | os.PathLike[str] | None = None,
        *,
        patience: float = 60,
        timeout: float = 900,
    ) -> None:
        """Reads the connection file, by default the one that `EVENMATCH_CLUSTER` names.

        A failed request is repeated on other nodes for `patience` seconds.
        A node that says nothing for `timeout` seconds has failed.
        """
        file = connection_file or os.environ.get("EVENMATCH_CLUSTER")
        if not file:
            raise ValueError("give a connection file, or name one in EVENMATCH_CLUSTER")
        self._connection = Connection(Path(file), patience, timeout)

    def close(self) -> None:
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def load(
        self,
        dataset: str,
        table: Any,
        *,
        source: str | None = None,
        id: str | None = None,
        replace: bool = False,
        max_shrink: float | None = None,
        usual_flaws: bool = False,
        prefixed_ids: bool = False,
    ) -> dict[str, Any]:
        """Saves a table as one batch, all or nothing, and returns its counts."""
        query = {"source": source, "id": id, "replace": replace, "max_shrink": max_shrink}
        query["usual_flaws"] = usual_flaws or None
        query["prefixed_ids"] = prefixed_ids or None
        return self._connection.change(
            ["datasets", dataset, "batches"], {"format": "parquet", **query}, _parquet(table)
        )

    def delete(self, dataset: str, ids: Any, *, source: str | None = None) -> dict[str, Any]:
        """Deletes some ids, or those in a table's column `id`, and returns the counts."""
        is_table = isinstance(ids, Mapping) or hasattr(ids, "columns")
        table = ids if is_table else {"id": _texts(ids) or pa.array([], pa.string())}
        query = {"format": "parquet", "source": source}
        body = _parquet(table, only="id")
        return self._connection.change(["datasets", dataset, "deletions"], query, body)

    def run(self, job: str | Mapping[str, Any], *, full: bool = False) -> str:
        """Runs a job file, given as its text or as a dictionary. Returns its id once it commits."""
        text = job if isinstance(job, str) else json.dumps(dict(job), ensure_ascii=False)
        send = self._connection.send
        started = send("POST", ["jobs"], {"full": full}, text.encode(), str(uuid.uuid4()))
        job_id: str = started.json()["job"]
        while True:
            status = send("GET", ["jobs", job_id], {"wait": _WAIT_SECONDS}).json()
            if status["state"] == "committed":
                return job_id
            if status["state"] in ("failed", "cancelled"):
                cause = status.get("error") or status["state"]
                raise EvenmatchError({"kind": "job_ended", "message": f"{job_id}: {cause}"})

    def report(self, job: str) -> dict[str, Any]:
        """A job's counts, times and warnings."""
        return dict(self._connection.send("GET", ["jobs", job, "report"]).json())

    def pairs(self, job: str, *, min_score: float | None = None) -> pa.Table:
        """`id_l`, `id_r` and `score` of all pairs, or of those from `min_score` on."""
        return self._table(["jobs", job, "pairs"], min_score=min_score)

    def entities(self, job: str, *, min_score: float | None = None) -> pa.Table:
        """`id` and `entity_id` of every record."""
        return self._table(["jobs", job, "entities"], min_score=min_score)

    def records(self, dataset: str, *, source: str | None = None) -> pa.Table:
        """The live records."""
        return self._table(["datasets", dataset, "records"], source=source)

    def publish(self, job: str, *, max_churn: float | None = None) -> int:
        """Publishes a job's entities, and returns the publication's number."""
        dataset = self._connection.send("GET", ["jobs", job]).json()["dataset"]
        listed = self._connection.send("GET", ["datasets", dataset, "publications"]).json()
        seen = max((each["publication"] for each in listed["publications"]), default=0)
        query = {"max_churn": max_churn, "seen": seen}
        answer = self._connection.change(["jobs", job, "publish"], query)
        return int(answer["publication"])

    def published(self, dataset: str, *, source: str | None = None) -> pa.Table:
        """`id` and the lasting `entity_id` of every published record."""
        return self._table(["datasets", dataset, "published"], source=source)

    def changes(self, dataset: str, *, since: int, source: str | None = None) -> pa.Table:
        """The records whose entity id differs from that in the publication `since`."""
        return self._table(["datasets", dataset, "changes"], since=since, source=source)

    def merged(
        self,
        dataset: str,
        *,
        prefer: Iterable[str] = (),
        since: int | None = None,
        source: str | None = None,
    ) -> pa.Table:
        """One merged record for each published entity."""
        path = ["datasets", dataset, "merged"]
        return self._table(path, prefer=_texts(prefer), since=since, source=source)

    def match(
        self,
        dataset: str,
        table: Any,
        *,
        source: str | None = None,
        id: str | None = None,
        min_score: float | None = None,
    ) -> pa.Table:
        """The published records that each row would match. It saves nothing."""
        query = {"input_format": "parquet", "source": source, "id": id, "min_score": min_score}
        return self._table(["datasets", dataset, "match"], _parquet(table), **query)

    def _table(self, path: Sequence[str], body: bytes | None = None, /, **query: Any) -> pa.Table:
        method = "GET" if body is None else "POST"
        response = self._connection.send(
            method, path, {"format": "parquet", **query}, body, table=True
        )
        if warning := response.headers.get("Evenmatch-Warning"):
            warnings.warn(unquote(warning), stacklevel=3)
        return pq.ParquetFile(pa.BufferReader(response.content)).read()


def _texts(texts: Iterable[str | int]) -> list[str | int]:
    """One text stands for itself, and not for its letters."""
    if isinstance(texts, bytes | bytearray | memoryview):
        raise TypeError("expected text, not bytes")
    return [texts] if isinstance(texts, str) else list(texts)


def _parquet(table: Any, *, only: str | None = None) -> bytes:
    """`only` names the column that will be read, if no other is."""
    arrow = pa.table(table)
    if isinstance(table, pa.Table | pa.RecordBatch | pa.RecordBatchReader):
        arrow = _without_ranges(arrow, only)
    buffer = pa.BufferOutputStream()
    pq.write_table(arrow, buffer, compression="zstd", row_group_size=65_536)
    return bytes(buffer.getvalue())


def _without_ranges(table: pa.Table, only: str | None) -> pa.Table:
    """pandas keeps an evenly spaced index only in the metadata, where it follows no sorting."""
    columns = []
    for level in (table.schema.pandas_metadata or {}).get("index_columns", []):
        if isinstance(level, str):
            columns.append(level)
            continue
        name = level.get("name")
        if name not in (None, "", *table.column_names) and only in (None, name):
            message = (
                f"the table has no column {name!r}, only a pandas index that may not match the"
                " order of its rows. Give table.to_pandas() if they are as pandas left them, or"
                " table.replace_schema_metadata() to do without the index"
            )
            raise EvenmatchError({"kind": "bad_input", "message": message})
    return table.replace_schema_metadata({"pandas": json.dumps({"index_columns": columns})})
