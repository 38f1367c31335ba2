"""Sends one request to one node, and tells a slow answer from a lost one."""

import threading
import time
from collections.abc import Iterator, Mapping
from concurrent.futures import Future, wait

import httpx

_PIECE_BYTES = 1 << 16
_PROBE_SECONDS = 1
# Every node's certificate has this name, whatever its address.
_NODE_NAME = {"sni_hostname": "evenmatch"}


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
        threading.Thread(target=self._transfer, args=(request, answer), daemon=True).start()
        try:
            self._watch(answer)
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

    def _watch(self, answer: Future[httpx.Response]) -> None:
        moved = 0
        last_good = time.monotonic()
        while not wait([answer], _PROBE_SECONDS).done:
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
