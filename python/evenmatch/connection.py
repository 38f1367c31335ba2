"""Sends requests to a cluster, and repeats them on other nodes until one answers."""

import os
import socket
import ssl
import time
import uuid
from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import quote

import httpx
import yaml

from .exchange import Exchange

_PAUSE_SECONDS = 0.2
_LEAST_TRIES = 5
# A node takes about this long to notice that its leader is gone.
_GRACE_SECONDS = 6
# A node can only cut a table that fails part-way. Resumed here, it sends none, and so can say why.
_PAST_THE_END = f"{10**17}-0"
# These keep a firewall from forgetting a quiet connection, and end one that it has in about 20 s.
# TCP_KEEPALIVE is the name of TCP_KEEPIDLE on macOS.
_KEEP_ALIVE = {"TCP_KEEPIDLE": 5, "TCP_KEEPALIVE": 5, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 8}


class EvenmatchError(Exception):
    """A request failed. `kind` is that of the HTTP API, and `answer` is all that the node said."""

    def __init__(self, answer: Mapping[str, Any]) -> None:
        super().__init__(answer["message"])
        self.kind: str = answer["kind"]
        self.answer = answer

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.answer,), self.__dict__


class Form(bytes):
    """A body of several named files."""

    content_type: str

    def __new__(cls, files: Mapping[str, bytes]) -> "Form":
        parts = [("file", file) for file in files.items()]
        request = httpx.Request("POST", "/", files=parts)
        form = super().__new__(cls, request.read())
        form.content_type = request.headers["Content-Type"]
        return form


def _http_client(tls: ssl.SSLContext, timeout: float, headers: Mapping[str, str]) -> httpx.Client:
    options = [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)] + [
        (socket.IPPROTO_TCP, getattr(socket, name), value)
        for name, value in _KEEP_ALIVE.items()
        if hasattr(socket, name)
    ]
    return httpx.Client(
        transport=httpx.HTTPTransport(
            verify=tls,
            trust_env=False,
            limits=httpx.Limits(max_connections=None),
            socket_options=options,
        ),
        trust_env=False,
        timeout=httpx.Timeout(timeout, connect=5),
        headers=headers,
    )


class Connection:
    """The nodes and the credential of a connection file."""

    def __init__(self, file: Path, patience: float, timeout: float) -> None:
        # The usual loader would read some ids and addresses as numbers.
        settings = yaml.load(file.read_text(encoding="utf-8"), yaml.BaseLoader)
        needed = {"addresses", "authority", "certificate", "key"}
        if not isinstance(settings, dict) or not all(settings.get(name) for name in needed):
            raise ValueError(f"{file} is not a connection file: it needs {sorted(needed)}")
        folder = file.parent
        tls = ssl.create_default_context(cafile=folder / settings["authority"])
        tls.load_cert_chain(folder / settings["certificate"], folder / settings["key"])
        self._addresses: list[str] = settings["addresses"]
        self._turn = 0
        self._patience = patience
        headers = {"Evenmatch-Cluster": settings["cluster"]} if settings.get("cluster") else {}
        self._connect = partial(_http_client, tls, timeout, headers)
        self._http, self._process = self._connect(), os.getpid()

    def close(self) -> None:
        self._own_http().close()

    def _own_http(self) -> httpx.Client:
        """A forked child must leave its parent's sockets alone."""
        if self._process != os.getpid():
            self._http, self._process = self._connect(), os.getpid()
        return self._http

    def send(
        self,
        method: str,
        path: Sequence[str],
        query: Mapping[str, Any] | None = None,
        body: bytes | None = None,
        key: str | None = None,
        *,
        table: bool = False,
    ) -> httpx.Response:
        """Returns a whole, successful answer. A request that is not safe to repeat needs a key."""
        # Dots are escaped too, so that a name such as ".." stays a name.
        target = "/".join(quote(segment, safe="").replace(".", "%2E") for segment in path)
        params = {name: it for name, it in (query or {}).items() if it is not None}
        headers = {"Idempotency-Key": key} if key else {}
        if isinstance(body, Form):
            headers["Content-Type"] = body.content_type
        deadline = None
        tries = 0
        cut_by = None
        while True:
            turn = self._turn
            address = self._addresses[turn % len(self._addresses)]
            url = httpx.URL(f"https://{address}/v1/{target}", params=params)
            exchange = Exchange(self._own_http(), url, _GRACE_SECONDS * min(tries + 1, 4))
            try:
                response = exchange.run(method, headers, body)
                if response.is_success:
                    return response
                failure = EvenmatchError(response.json())
                if tries and "position" in params and response.status_code in (403, 404):
                    # A node gives these before it looks at the key.
                    message = "an earlier attempt may have taken effect, and its repeat was refused"
                    raise EvenmatchError({"kind": "not_now", "message": f"{message}: {failure}"})
                if response.status_code not in (421, 503):
                    raise failure
            except httpx.TransportError as error:
                failure = EvenmatchError({"kind": "not_now", "message": f"no answer: {error!r}"})
                cut_by = turn if table and exchange.answered else cut_by
            self._turn = turn + 1
            tries += 1
            deadline = deadline or time.monotonic() + self._patience
            if tries >= len(self._addresses) and time.monotonic() >= deadline:
                if cut_by is None or "resume" in params:
                    raise failure
                params["resume"] = _PAST_THE_END
                self._turn = cut_by
            time.sleep(_PAUSE_SECONDS)

    def change(
        self,
        path: Sequence[str],
        query: Mapping[str, Any],
        body: bytes | None = None,
        method: str = "POST",
    ) -> dict[str, Any]:
        """Applies a change once, and so that it cannot land on a later one if it is given up."""
        position = self.send("GET", ["position"]).json()["position"]
        key = str(uuid.uuid4())
        if path[-1] in ("batches", "deletions") and not query.get("replace"):
            # A key that states a position takes no room in the cluster for good.
            key = f"position-{position}-{key}"
        upload = None
        deadline = None
        tries = 0
        while True:
            at = {"position": position}
            try:
                if upload:
                    staged = [*path[:-1], "uploads", upload]
                    return dict(self.send("POST", staged, at, key=key).json())
                return dict(self.send(method, path, {**query, **at}, body, key).json())
            except EvenmatchError as failure:
                tries += 1
                deadline = deadline or time.monotonic() + self._patience
                overtaken = "position" in failure.answer
                if not overtaken or (tries >= _LEAST_TRIES and time.monotonic() >= deadline):
                    raise
                position, upload = failure.answer["position"], failure.answer.get("upload")
