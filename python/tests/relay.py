"""A link on loopback that can be slow or fall silent."""

import contextlib
import socket
import threading
import time


class Relay(contextlib.AbstractContextManager):
    def __init__(self, bytes_per_second=float("inf")):
        self.open = threading.Event()
        self.open.set()
        self._rate = bytes_per_second
        self._server = socket.create_server(("127.0.0.1", 0))
        self._server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)

    def to(self, address):
        """Starts to forward, and returns the address to call."""
        threading.Thread(target=self._accept, args=[address], daemon=True).start()
        return f"127.0.0.1:{self._server.getsockname()[1]}"

    def __exit__(self, *_):
        self._server.close()
        self.open.set()

    def _accept(self, address):
        with contextlib.suppress(OSError):
            while True:
                near = self._server.accept()[0]
                far = socket.create_connection(address.rsplit(":", 1))
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, target):
        with contextlib.suppress(OSError), target:
            while data := source.recv(1 << 16):
                self.open.wait()
                time.sleep(len(data) / self._rate)
                target.sendall(data)
