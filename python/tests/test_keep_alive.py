"""A connection that a firewall has forgotten must end by itself."""

import socket
import ssl
from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

from evenmatch.connection import _http_client


def test_a_quiet_connection_is_probed_within_seconds() -> None:
    with (
        HTTPServer(("127.0.0.1", 0), BaseHTTPRequestHandler) as server,
        _http_client(ssl.create_default_context(), 60, {}) as http,
    ):
        Thread(target=server.handle_request, daemon=True).start()
        with http.stream("GET", f"http://127.0.0.1:{server.server_port}/") as answer:
            own = answer.extensions["network_stream"].get_extra_info("socket")
            assert own.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
            assert own.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL) == 2
