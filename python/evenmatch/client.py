"""The commands, each as one or two requests of the HTTP API."""

import json
import os
import uuid
import warnings
from collections.abc import Iterable, Mapping, MappingView, Sequence, Set
from pathlib import Path
from typing import Any, Self
from urllib.parse import unquote

import pyarrow as pa
import pyarrow.parquet as pq

from .connection import Connection, EvenmatchError, Form

_WAIT_SECONDS = 20

# Its text, or a dictionary.
JobFile = str | bytes | Mapping[str, Any]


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
        whole: bool = False,
        allow_lost_fields: bool = False,
        prefixed_ids: bool = False,
        renamed: Any = None,
    ) -> dict[str, Any]:
        """Saves a table as one batch, all or nothing, and returns its counts.

        `renamed` is a table of `old_id` and `new_id`, which applies first.
        """
        query = {"source": source, "id": id, "replace": replace, "max_shrink": max_shrink}
        query["whole"] = whole or None
        query["allow_lost_fields"] = allow_lost_fields or None
        query["prefixed_ids"] = prefixed_ids or None
        body = to_parquet(table)
        if renamed is not None:
            query["renamed"] = True
            body = Form({"renamed.parquet": to_parquet(renamed), "request": body})
        return self._batch(dataset, "batches", {"format": "parquet", **query}, body)

    def delete(self, dataset: str, ids: Any, *, source: str | None = None) -> dict[str, Any]:
        """Deletes some ids, or those in a table's column `id`, and returns the counts."""
        is_table = isinstance(ids, Mapping) or hasattr(ids, "columns")
        if not is_table and (
            "id" in getattr(ids, "_fields", ()) or "id" in getattr(ids, "keys", list)()
        ):
            raise TypeError("expected ids, not a row; give its id")
        table = ids if is_table else {"id": _texts(ids) or pa.array([], pa.string())}
        query = {"format": "parquet", "source": source}
        return self._batch(dataset, "deletions", query, to_parquet(table, only="id"))

    def suggest(
        self,
        dataset: str,
        *,
        link: bool | None = None,
        may_change: Iterable[str] = (),
        labels: Any = None,
    ) -> str:
        """A trained job file.

        `link` states whether no source has duplicates of its own.
        `may_change` names the columns in which duplicates often disagree.
        """
        body = None if labels is None else Form({"labels.parquet": to_parquet(labels)})
        path = ["datasets", dataset, "suggestions"]
        query = {"link": link, "may_change": _texts(may_change)}
        return str(self._ask(path, query, body)["job_file"])

    def train(self, job: JobFile, *, labels: Any = None, source: Iterable[str] = ()) -> str:
        """The job file with fitted weights. `source` is that of the labels' ids."""
        body = job_text(job)
        if labels is not None:
            body = Form({"job.yaml": body, "labels.parquet": to_parquet(labels)})
        return str(self._ask(["trainings"], {"source": _texts(source)}, body)["job_file"])

    def preview(self, job: JobFile) -> dict[str, Any]:
        """The blocks and pairs that a job would have. It scores nothing."""
        return self._ask(["previews"], {}, job_text(job))

    def run(self, job: JobFile, *, full: bool = False) -> str:
        """Runs a job file, given as its text or as a dictionary. Returns its id once it commits."""
        send = self._connection.send
        started = send("POST", ["jobs"], {"full": full}, job_text(job), str(uuid.uuid4()))
        job_id: str = started.json()["job"]
        while True:
            status = send("GET", ["jobs", job_id], {"wait": _WAIT_SECONDS}).json()
            if status["state"] == "committed":
                _warn(self.report(job_id), stacklevel=3)
                return job_id
            if status["state"] in ("failed", "cancelled"):
                cause = status.get("error") or status["state"]
                raise EvenmatchError({"kind": "job_ended", "message": f"{job_id}: {cause}"})

    def report(self, job: str) -> dict[str, Any]:
        """A job's counts, times and warnings."""
        return dict(self._connection.send("GET", ["jobs", job, "report"]).json())

    def explain(
        self, job: str, id_l: str | int, id_r: str | int, *, min_score: float | None = None
    ) -> dict[str, Any]:
        """How two records got their score, and why they share an entity or do not."""
        query = {"id_l": id_l, "id_r": id_r, "min_score": min_score}
        return dict(self._connection.send("GET", ["jobs", job, "explanation"], query).json())

    def evaluate(
        self,
        job: str,
        labels: Any,
        *,
        source: Iterable[str] = (),
        min_score: float | None = None,
        sweep: bool = False,
    ) -> dict[str, Any]:
        """The precision and recall of a job's matches and entities, by a table of labels."""
        query = {"source": _texts(source), "min_score": min_score, "sweep": sweep}
        body = Form({"labels.parquet": to_parquet(labels)})
        return self._ask(["jobs", job, "evaluations"], query, body)

    def pairs(self, job: str, *, min_score: float | None = None) -> pa.Table:
        """`id_l`, `id_r` and `score` of all pairs, or of those from `min_score` on."""
        return self._table(["jobs", job, "pairs"], min_score=min_score)

    def entities(self, job: str, *, min_score: float | None = None) -> pa.Table:
        """`id` and `entity_id` of every record."""
        return self._table(["jobs", job, "entities"], min_score=min_score)

    def records(self, dataset: str, *, source: str | None = None, held: bool = False) -> pa.Table:
        """The live records, or only those that a dump lacked and that are held."""
        return self._table(["datasets", dataset, "records"], source=source, held=held or None)

    def publish(self, job: str, *, max_churn: float | None = None) -> int:
        """Publishes a job's entities, and returns the publication's number."""
        dataset = self._connection.send("GET", ["jobs", job]).json()["dataset"]
        listed = self._connection.send(
            "GET", ["datasets", dataset, "publications"], {"limit": 1}
        ).json()
        seen = max((each["publication"] for each in listed["publications"]), default=0)
        query = {"max_churn": max_churn, "seen": seen}
        answer = self._connection.change(["jobs", job, "publish"], query)
        return int(answer["publication"])

    def follow(
        self, job: JobFile, *, max_churn: float | None = None, keep: float | None = None
    ) -> int:
        """Has the cluster run and publish a job after each change. Returns the first number."""
        query = {"max_churn": max_churn, "keep": keep}
        placed = self._connection.change(["follow"], query, job_text(job))
        path = ["datasets", placed["dataset"], "follow", str(placed["order"])]
        while True:
            first = self._connection.send("GET", path, {"wait": _WAIT_SECONDS}).json()
            if first.get("publication") is not None:
                return int(first["publication"])

    def stop_following(self, dataset: str) -> None:
        """Ends the data set's order. Its publications stay."""
        self._connection.change(["datasets", dataset, "follow"], {}, method="DELETE")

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
        return self._table(["datasets", dataset, "match"], to_parquet(table), **query)

    def _ask(self, path: list[str], query: dict[str, Any], body: bytes | None) -> dict[str, Any]:
        """For a request that saves nothing. Its key lets a repeat find the work under way."""
        answer = dict(self._connection.send("POST", path, query, body, str(uuid.uuid4())).json())
        _warn(answer, stacklevel=4)
        return answer

    def _batch(self, dataset: str, kind: str, query: dict[str, Any], body: bytes) -> dict[str, Any]:
        receipt = self._connection.change(["datasets", dataset, kind], query, body)
        held = receipt.get("held")
        # A source's receipt lacks the count only if its dump held some.
        if query.get("source") is not None and held != 0:
            has = "may still have" if held is None else f"has {held:,}"
            warnings.warn(
                f"{query['source']} {has} held records, which a dump lacked; "
                "records(held=True) lists them",
                stacklevel=3,
            )
        return receipt

    def _table(self, path: Sequence[str], body: bytes | None = None, /, **query: Any) -> pa.Table:
        method = "GET" if body is None else "POST"
        response = self._connection.send(
            method, path, {"format": "parquet", **query}, body, table=True
        )
        if warning := response.headers.get("Evenmatch-Warning"):
            warnings.warn(unquote(warning), stacklevel=3)
        # A thread of Arrow's that frees Python's bytes as the interpreter ends aborts the program.
        copy = pa.BufferOutputStream()
        copy.write(response.content)
        return pq.ParquetFile(pa.BufferReader(copy.getvalue())).read()


def _warn(answer: Mapping[str, Any], stacklevel: int) -> None:
    for warning in answer.get("warnings") or ():
        warnings.warn(warning, stacklevel=stacklevel)


def job_text(job: JobFile) -> bytes:
    if isinstance(job, bytes):
        return job
    return (job if isinstance(job, str) else json.dumps(dict(job), ensure_ascii=False)).encode()


def _texts(texts: Iterable[str | int]) -> list[str | int]:
    """One text stands for itself, and not for its letters."""
    if isinstance(texts, bytes | bytearray | memoryview):
        raise TypeError("expected text, not bytes")
    return [texts] if isinstance(texts, str) else list(texts)


def to_arrow(table: Any) -> pa.Table:
    """Refuses columns of which pyarrow would take the letters, the keys or a random order."""
    for name, column in table.items() if isinstance(table, Mapping) else ():
        if isinstance(column, str | bytes | bytearray | memoryview | Mapping) or (
            isinstance(column, Set) and not isinstance(column, MappingView) and len(table) > 1
        ):
            raise TypeError(f"the column {name!r} is a {type(column).__name__}; give a list")
    return pa.table(table)


def to_parquet(table: Any, *, only: str | None = None) -> bytes:
    """`only` names the column that will be read, if no other is."""
    arrow = to_arrow(table)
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
