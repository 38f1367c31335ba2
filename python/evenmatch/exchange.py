"""Sends one request to one node, and tells a slow answer from a lost one."""

import socket
import ssl
import sys
import threading
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import Future, wait
from typing import Any

import httpx

_PIECE_BYTES = 1 << 16
_PROBE_SECONDS = 1
# Every node's certificate has this name, whatever its address.
_NODE_NAME = {"sni_hostname": "evenmatch"}
# So many tries of the kernel take at least 12 s.
_HOPELESS = 6


class _Transfer(threading.Thread):
    connection: socket.socket | None = None

    def is_unanswered(self) -> bool:
        """Keep-alive rests while there is something to send, so Linux is asked about its tries."""
        if sys.platform != "linux" or self.connection is None:
            return False
        try:
            info = self.connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)
        except OSError:
            return False
        _, _, retransmits, probes = info
        return max(retransmits, probes) >= _HOPELESS


class TracedSocket(ssl.SSLSocket):
    """Tells an exchange which connection it is on, as httpx does not until an answer begins."""

    def send(self, data: Any, flags: int = 0) -> int:
        if isinstance(thread := threading.current_thread(), _Transfer):
            thread.connection = self
        return super().send(data, flags)


class Exchange:
    """While no bytes move, a second connection asks the node whether it is ready."""

    def __init__(self, http: httpx.Client, url: httpx.URL, grace: float) -> None:
        """The node is left once it has given no good sign for `grace` seconds."""
        self._http = http
        self._url = url
        self._grace = grace
        self._sent = 0
        self._response: httpx.Response | None = None
        self._ended = False

    def run(self, method: str, headers: Mapping[str, str], body: bytes | None) -> httpx.Response:
        """Returns a whole answer, or raises `httpx.TransportError`."""
        request = self._http.build_request(
            method,
            self._url,
            headers={**headers, "Content-Length": str(len(body))} if body else headers,
            content=self._pieces(body) if body else None,
            extensions=_NODE_NAME,
        )
        answer: Future[httpx.Response] = Future()
        transfer = _Transfer(target=self._transfer, args=(request, answer), daemon=True)
        transfer.start()
        try:
            self._watch(answer, transfer)
            return answer.result()
        finally:
            self._ended = True

    @property
    def answered(self) -> bool:
        """Whether an answer has begun."""
        return self._response is not None

    def _pieces(self, body: bytes) -> Iterator[bytes]:
        """The timeout applies to each write, so no write may be long."""
        while self._sent < len(body):
            if self._ended:
                raise httpx.WriteError("the request was given up")
            yield body[self._sent : self._sent + _PIECE_BYTES]
            self._sent += _PIECE_BYTES

    def _transfer(self, request: httpx.Request, answer: Future[httpx.Response]) -> None:
        try:
            self._response = self._http.send(request, stream=True)
            self._response.read()
            answer.set_result(self._response)
        except Exception as error:
            answer.set_exception(error)

    def _watch(self, answer: Future[httpx.Response], transfer: _Transfer) -> None:
        moved = 0
        last_good = time.monotonic()
        while not wait([answer], _PROBE_SECONDS).done:
            if transfer.is_unanswered():
                raise httpx.WriteError("the connection was lost")
            if self._moved() > moved or self._is_ready() or self._moved() > moved:
                moved, last_good = self._moved(), time.monotonic()
            elif time.monotonic() - last_good >= self._grace and not answer.done():
                raise httpx.ReadTimeout("the node stopped answering")

    def _moved(self) -> int:
        return self._sent + (self._response.num_bytes_downloaded if self._response else 0)

    def _is_ready(self) -> bool:
        try:
            url = self._url.join("/ready")
            answer = self._http.get(url, timeout=self._grace, extensions=_NODE_NAME)
            # A node that is stopping finishes its requests first.
            return answer.is_success or "Evenmatch-Stopping" in answer.headers
        except httpx.TransportError:
            return False
