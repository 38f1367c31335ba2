"""Runs against the cluster that EVENMATCH_CLUSTER names. PythonClientIT starts one."""

import ctypes
import socket
import struct
import sys

import pytest

from evenmatch import Client, exchange

SO_ATTACH_FILTER = 26
# A packet filter of one instruction: take no byte.
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells of its tries")
def test_a_request_whose_packets_go_unanswered_is_sent_again(monkeypatch):
    send, deaf = exchange.TracedSocket.send, []

    def deafen_the_first(connection, data, flags=0):
        if not deaf:
            deaf.append(connection)
            program = struct.pack("HP", 1, ctypes.addressof(DROP_ALL))
            connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
        return send(connection, data, flags)

    monkeypatch.setattr(exchange.TracedSocket, "send", deafen_the_first)
    monkeypatch.setattr(exchange, "_HOPELESS", 3)
    with Client() as client:
        assert client.load("deaf", {"id": [1], "title": ["Candide"]})["added"] == 1
        # The kernel has not ended it yet, and neither has a time-out.
        assert deaf[0].fileno() >= 0
