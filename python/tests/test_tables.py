from types import SimpleNamespace

import httpx
import pyarrow as pa

from evenmatch import Client
from evenmatch.client import to_parquet


def test_a_table_is_read_from_arrows_own_memory(monkeypatch):
    answer = httpx.Response(200, content=to_parquet({"id": ["1"]}))
    client = SimpleNamespace(_connection=SimpleNamespace(send=lambda *_, **__: answer))
    reader, addresses = pa.BufferReader, []

    def watched(source):
        addresses.append(pa.py_buffer(source).address)
        return reader(source)

    monkeypatch.setattr(pa, "BufferReader", watched)

    assert Client._table(client, ["records"]).to_pydict() == {"id": ["1"]}
    assert len(addresses) == 1
    assert addresses[0] != pa.py_buffer(answer.content).address
