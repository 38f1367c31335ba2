"""Runs against the cluster that EVENMATCH_CLUSTER names. PythonClientIT starts one."""

import multiprocessing
import os
import pickle
import random
import socket
from collections import namedtuple
from pathlib import Path

import httpx
import pyarrow as pa
import pytest
import yaml
from people import people
from relay import Relay

from evenmatch import Client, EvenmatchError

BOOKS = pa.table({"id": [1, 2, 3], "title": ["Émile", "emile", "Candide"]})


@pytest.fixture
def client():
    with Client() as opened:
        yield opened


def job_file(dataset):
    return {
        "dataset": dataset,
        "fields": {"name": {"from": "title", "normalize": ["fold"]}},
        "blocking": [["name"]],
        "compare": [{"field": "name", "levels": [{"exact": True, "weight": 3}]}],
    }


def rows(table):
    return sorted((tuple(row.values()) for row in table.to_pylist()), key=lambda row: row[0])


def test_from_a_table_to_a_followed_job(client):
    table = people()
    ids = table["id"].to_pylist()
    labels = {"id": ids, "entity_id": [f"e{id // 10}" for id in ids]}
    client.load("people", table)
    suggested = client.suggest("people")
    assert client.train(suggested) == suggested
    assert client.suggest("people", labels=labels) == client.train(suggested, labels=labels)
    job = client.run(suggested)
    assert client.preview(suggested)["pairs"] == client.report(job)["pairs"]
    assert client.evaluate(job, labels)["entities"]["f1"] == 1
    assert client.explain(job, 0, 1)["score"] > client.explain(job, 0, 10)["score"]
    assert client.follow(suggested) == 1
    client.stop_following("people")
    assert client.publish(client.run(suggested)) == 2


def test_a_jobs_warnings_are_shown(client):
    client.load("warned", BOOKS)
    job = job_file("warned")
    job["fields"]["long"] = {"from": "title", "normalize": [{"min_length": 99}]}
    job["blocking"].append(["long"])
    for call in (client.preview, client.run):
        with pytest.warns(UserWarning, match="long"):
            call(job)


def test_two_nights_from_tables_to_changes(client):
    assert client.load("books.v1", BOOKS, source="a&b")["added"] == 3
    job = client.run(job_file("books.v1"))
    assert client.report(job)["pairs"] == 1
    assert rows(client.pairs(job)) == [("a&b:1", "a&b:2", 3.0)]
    assert client.pairs(job, min_score=4).num_rows == 0
    assert [entity for _, entity in rows(client.entities(job))] == ["a&b:1", "a&b:1", "a&b:3"]
    assert client.publish(job) == 1
    lasting = dict(rows(client.published("books.v1")))
    assert client.merged("books.v1", prefer=["a&b"]).num_rows == 2
    found = client.match("books.v1", {"id": ["x"], "title": ["CANDIDE"]})
    assert rows(found) == [("x", "a&b:3", lasting["a&b:3"], 3.0)]
    unnamed = client.match("books.v1", {"title": ["Zadig", "CANDIDE"]})
    assert unnamed["id"].to_pylist() == ["#2"]

    assert client.delete("books.v1", [3], source="a&b")["removed"] == 1
    client.publish(client.run(job_file("books.v1")))
    assert rows(client.changes("books.v1", since=1)) == [("a&b:3", lasting["a&b:3"], "")]
    assert client.changes("books.v1", since=0).num_rows == 2


def test_renamed_records_keep_their_lasting_ids(client):
    client.load("moved", BOOKS, source="a")
    client.publish(client.run(job_file("moved")))
    lasting = dict(rows(client.published("moved")))
    table = {"old_id": [3], "new_id": ["c"]}
    assert client.load("moved", BOOKS[:1], source="a", renamed=table)["renamed"] == 1
    client.publish(client.run(job_file("moved")))
    assert dict(rows(client.published("moved")))["a:c"] == lasting["a:3"]


def test_match_warns_of_dates_that_fit_no_format(client):
    client.load("born", {"id": [1], "title": ["1950-03-09"]})
    day = {"name": {"from": "title", "normalize": [{"date": ["yyyy-MM-dd"]}]}}
    client.publish(client.run({**job_file("born"), "fields": day}))
    with pytest.warns(UserWarning, match="In 1 of 1 records, a date in 'name' fits none"):
        assert client.match("born", {"id": [2], "title": ["3/9/1950"]}).num_rows == 0


def test_one_id_is_not_taken_for_its_letters(client):
    client.load("letters", {"id": ["1", "2", "12"], "title": ["a", "b", "c"]})
    client.delete("letters", "12")
    assert rows(client.records("letters")) == [("1", "a"), ("2", "b")]


def test_a_refusal_has_its_kind_and_cause(client):
    with pytest.raises(EvenmatchError, match="no column 'id'") as refused:
        client.load("refused", {"title": ["a"]})
    assert refused.value.kind == "bad_input"
    with pytest.raises(EvenmatchError, match="no job") as refused:
        client.pairs("job-999")
    assert refused.value.kind == "not_found"


def test_an_overtaken_load_lands_after_the_other(client, monkeypatch):
    send = client._connection.send
    paths = []

    def overtaken(method, path, *more, **named):
        paths.append(path)
        if path[-1] == "batches":
            with Client() as other:
                other.load("race", {"id": ["1"], "title": ["first"]})
        return send(method, path, *more, **named)

    monkeypatch.setattr(client._connection, "send", overtaken)
    client.load("race", {"id": ["1"], "title": ["second"]})
    assert "uploads" in paths[-1]
    assert rows(client.records("race")) == [("1", "second")]


def connection_file(folder, addresses):
    """The cluster's file, with the addresses that a function makes of its own."""
    original = Path(os.environ["EVENMATCH_CLUSTER"])
    settings = yaml.load(original.read_text(), yaml.BaseLoader)
    for name in ("authority", "certificate", "key"):
        settings[name] = str(original.parent / settings[name])
    settings["addresses"] = addresses(settings["addresses"])
    (folder / "cluster.yaml").write_text(yaml.safe_dump(settings))
    return folder / "cluster.yaml"


def test_a_table_that_always_breaks_off_gives_its_cause():
    def cut():
        yield b"PAR1"
        raise httpx.RemoteProtocolError("cut")

    def node(request):
        if "resume" in request.url.params:
            return httpx.Response(500, json={"kind": "damaged", "message": "file f is damaged"})
        return httpx.Response(200, content=cut())

    with Client(patience=0) as client:
        client._connection._http = httpx.Client(transport=httpx.MockTransport(node))
        with pytest.raises(EvenmatchError, match="file f") as failed:
            client.pairs("job-1")
    assert failed.value.kind == "damaged"


def test_a_dead_node_is_passed_over(tmp_path):
    with socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{dead.getsockname()[1]}"
        with Client(connection_file(tmp_path, lambda own: [address, *own])) as client:
            assert client.load("survivor", BOOKS)["live"] == 3


def test_a_node_that_falls_silent_is_left_before_the_timeout(tmp_path):
    with Relay() as relay:
        file = connection_file(tmp_path, lambda own: [relay.to(own[0])])
        with Client(file, patience=0, timeout=60) as client:
            client.load("silent", BOOKS)
            relay.open.clear()
            with pytest.raises(EvenmatchError, match="stopped answering"):
                client.records("silent")


@pytest.mark.parametrize(("statuses", "kind"), [([503, 403], "not_now"), ([403], "bad_input")])
def test_a_refused_repeat_does_not_say_that_nothing_changed(client, monkeypatch, statuses, kind):
    answers = iter(statuses)

    def answer(_, method, *__):
        if method == "GET":
            return httpx.Response(200, json={"position": 1})
        return httpx.Response(next(answers), json={"kind": "bad_input", "message": "revoked"})

    monkeypatch.setattr("evenmatch.exchange.Exchange.run", answer)
    with pytest.raises(EvenmatchError, match="revoked") as failure:
        client.load("revoked", BOOKS)
    assert failure.value.kind == kind


def test_a_cut_dump_holds_what_it_lacks(client):
    client.load("held", {"id": ["1", "2"]}, source="s", replace=True)
    with pytest.warns(UserWarning, match="1 held records"):
        client.load("held", {"id": ["1"]}, source="s", replace=True)
    assert rows(client.records("held", held=True)) == [("s:2",)]
    assert client.load("held", {"id": ["1"]}, source="s", replace=True, whole=True)["removed"] == 1


def test_a_steady_upload_outlasts_the_timeout(tmp_path):
    draw = random.Random(1)
    table = {"id": range(240), "noise": [draw.randbytes(100_000) for _ in range(240)]}
    with Relay(bytes_per_second=2_000_000) as relay:
        file = connection_file(tmp_path, lambda own: [relay.to(own[0])])
        with Client(file, patience=0, timeout=8) as client:
            assert client.load("steady", table)["live"] == 240


@pytest.mark.parametrize("ids", [{"id": [2, 3]}, pa.table({"id": [2, 3]})])
def test_a_table_of_ids_is_not_taken_for_its_column_names(client, ids):
    client.load("tables", {"id": ["id", "2", "3"], "title": ["a", "b", "c"]})
    client.delete("tables", ids)
    assert rows(client.records("tables")) == [("id", "a")]


def test_bytes_are_not_taken_for_numbers(client):
    with pytest.raises(TypeError):
        client.delete("tables", b"12")


@pytest.mark.parametrize("column", ["123", b"123", {1: "123", 2: "123", 3: "123"}])
def test_one_value_is_not_taken_for_a_column(client, column):
    client.load("digits", {"id": ["1", "2", "3", "123"]})
    with pytest.raises(TypeError, match="give a list"):
        client.delete("digits", {"id": column})
    with pytest.raises(TypeError, match="give a list"):
        client.load("digits", {"id": column})
    assert client.records("digits").num_rows == 4


def test_columns_without_an_order_are_refused(client):
    with pytest.raises(TypeError, match="give a list"):
        client.load("digits", {"id": {"1", "2"}, "title": ["a", "b"]})


def test_a_row_is_not_taken_for_ids(client):
    with pytest.raises(TypeError, match="not a row"):
        client.delete("digits", namedtuple("Row", "id year")("1", "2"))


def test_an_arrow_table_has_no_ids_but_its_columns(client):
    index = '{"index_columns": [{"name": "id", "start": 1, "stop": 3, "step": 1}]}'
    table = pa.table({"title": ["b", "a"]}, metadata={"pandas": index}).sort_by("title")
    for form in (table, table.to_batches()[0], table.to_reader()):
        with pytest.raises(EvenmatchError, match="no column 'id'"):
            client.load("sorted", form)


def test_an_arrow_tables_index_is_not_dropped_unseen(client):
    index = '{"index_columns": [{"name": "year", "start": 2001, "stop": 2004, "step": 1}]}'
    table = BOOKS.replace_schema_metadata({"pandas": index})
    with pytest.raises(EvenmatchError, match="no column 'year'"):
        client.load("years", table)
    assert client.load("years", table.append_column("year", [[1, 2, 3]]))["added"] == 3
    client.delete("years", table)
    assert client.records("years").num_rows == 0


def test_an_arrow_tables_row_labels_are_no_field(client):
    table = BOOKS.append_column("__index_level_0__", [[0, 1, 4]])
    index = '{"index_columns": ["__index_level_0__"]}'
    client.load("labels", table.replace_schema_metadata({"pandas": index}))
    assert client.records("labels").column_names == ["id", "title"]


def test_an_error_can_pass_between_processes():
    error = EvenmatchError({"kind": "bad_input", "message": "no id"})
    copy = pickle.loads(pickle.dumps(error))
    assert (str(copy), copy.kind, copy.answer) == ("no id", "bad_input", error.answer)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_has_a_connection_of_its_own(client):
    def port():
        stream = client._connection.send("GET", ["position"]).extensions["network_stream"]
        return stream.get_extra_info("client_addr")[1]

    parents = port()
    child = multiprocessing.get_context("fork").Process(target=lambda: os._exit(port() == parents))
    child.start()
    child.join()
    assert child.exitcode == 0
    assert port() == parents
