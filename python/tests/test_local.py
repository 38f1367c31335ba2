"""Runs the program that EVENMATCH names, or else that of this checkout."""

import pyarrow as pa
import pytest
from people import people

from evenmatch import EvenmatchError, dedupe

PEOPLE = people()
IDS = PEOPLE["id"].to_pylist()


def test_ids_come_back_in_their_type_and_order():
    found = dedupe(PEOPLE)
    assert found.to_pydict() == {"id": IDS, "entity_id": [id - id % 10 for id in IDS]}
    assert found.schema.types == [pa.int64(), pa.int64()]
    assert b"blocking:" in found.schema.metadata[b"job_file"]


def test_lists_are_linked_although_their_ids_repeat():
    table = PEOPLE.drop_columns("id").to_pydict()
    table["ID"] = [id // 10 for id in IDS]
    table["list"] = ["ab"[id % 10] for id in IDS]
    found = dedupe(table, source="list", link=True)
    assert found.column_names == ["list", "ID", "entity_id"]
    assert found["entity_id"].to_pylist() == [f"a:{id // 10}" for id in IDS]


def test_rows_without_ids_are_numbered_and_warnings_are_shown():
    job = {
        "dataset": "d",
        "fields": {"long": {"from": "name", "normalize": [{"min_length": 9}]}},
        "blocking": [["name"], ["long"]],
        "compare": [{"field": "name", "levels": [{"exact": True, "weight": 3}]}],
    }
    with pytest.warns(UserWarning, match="long"):
        found = dedupe({"name": ["Ann", "Bob", "Ann"]}, job=job)
    assert found.to_pydict() == {"id": [0, 1, 2], "entity_id": [0, 1, 0]}


def test_a_job_reads_the_tables_ids():
    job = {
        "dataset": "d",
        "fields": {"number": {"from": "id", "normalize": [{"prefix": 4}]}},
        "blocking": [["number"]],
        "compare": [{"field": "number", "levels": [{"exact": True, "weight": 3}]}],
    }
    found = dedupe({"id": ["4711-a", "4712-a", "4711-b"], "name": ["a", "b", "c"]}, job=job)
    assert found["entity_id"].to_pylist() == ["4711-a", "4712-a", "4711-a"]
    binary = [b"\xff\xfe1", b"\xff\xff1", b"\xff\xfe2"]
    found = dedupe({"id": binary, "name": ["a", "b", "c"]}, job=job)
    assert found["entity_id"].to_pylist() == [binary[0], binary[1], binary[0]]


@pytest.mark.parametrize("rows", [0, 1])
def test_a_table_without_a_pair_of_rows_has_no_duplicates(rows):
    assert dedupe(PEOPLE.slice(0, rows)).to_pydict() == {"id": IDS[:rows], "entity_id": IDS[:rows]}


@pytest.mark.parametrize(
    ("table", "options", "message"),
    [
        ({"id": [1, 1], "name": ["a", "b"]}, {}, "an id twice.*reset_index"),
        ({"id": [1, None], "name": ["a", "b"]}, {}, "every row needs a value in id"),
        ({"name": ["a", "b"]}, {"id": "key"}, "no column 'key'"),
        ({"name": ["a", "b"]}, {"link": True}, "needs source="),
        ({"name": ["a", "a", "a"]}, {}, "^no column can tell records apart"),
    ],
)
def test_refusals_say_why(table, options, message):
    with pytest.raises(EvenmatchError, match=message) as refusal:
        dedupe(table, **options)
    assert refusal.value.kind == "bad_input"


def test_a_missing_program_is_named(monkeypatch, tmp_path):
    monkeypatch.setenv("EVENMATCH", str(tmp_path / "absent"))
    with pytest.raises(FileNotFoundError, match="absent"):
        dedupe(PEOPLE)
