"""How the machines of a run wait for each other and exchange results.

Only data crosses these connections. If any machine leaves, the others' next exchange fails.
"""

import time
from collections.abc import Callable
from multiprocessing.connection import Client, Connection, Listener

from sim.servers.processes import LaunchError

_GATHERING_SECONDS = 120.0


class Meeting:
    def __init__(self, chair: str, port: int, bind: str, count: int, is_chair: bool) -> None:
        self._is_chair = is_chair
        if is_chair:
            with Listener((bind, port), backlog=count) as listener:
                self._lines = [listener.accept() for _ in range(count - 1)]
        else:
            self._lines = [_connect(chair, port)]

    def exchange(
        self, word: bytes = b"", answer: Callable[[list[bytes]], bytes] = lambda _: b""
    ) -> bytes:
        """Wait for everyone. Each gets what the chair's `answer` makes of all their words."""
        try:
            if not self._is_chair:
                self._lines[0].send_bytes(word)
                return self._lines[0].recv_bytes()
            reply = answer([word, *(line.recv_bytes() for line in self._lines)])
            for line in self._lines:
                line.send_bytes(reply)
        except (EOFError, ConnectionError):
            raise LaunchError("another machine has left the run") from None
        return reply


def _connect(host: str, port: int) -> Connection:
    deadline = time.monotonic() + _GATHERING_SECONDS
    while True:
        try:
            return Client((host, port))
        except OSError as error:
            if time.monotonic() > deadline:
                raise LaunchError(f"{host}:{port} did not open the run: {error}") from None
        time.sleep(0.5)
