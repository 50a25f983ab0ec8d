"""A process's line to its node's exchange, which carries frames to other nodes while all are busy.

The line says which links are fit for frames, and asks for a tick while this process is busy.
Whatever is sent by it may be lost: `exchange_path` makes up for that.
See docs/developers/exchange.md.
"""

import asyncio
import itertools
import os
import struct
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import Protocol, cast
from weakref import WeakKeyDictionary

from cairn.net.rpc.exchange_pace import Wish
from cairn.runtime import clock
from cairn.runtime.batcher import gatherer

HEAD = struct.Struct("<IIQII")
"""The size of the body, its kind, a node, a process, and a number. See `native/exchange.h`."""
FRAME, HELLO, WISH, RECALL, STATE = range(5)
PACE, LINK = struct.Struct("<qq"), struct.Struct("<QII")

REVIEW_S = 0.2
SILENT_REVIEWS = 3
"""Then a ticking exchange is taken to be frozen. Counted, so that our own stall blames nobody."""
RETRY_S = 0.25
MOST_UNSENT_BYTES = 16 << 20


class Path(Protocol):
    def receive(self, node: int, body: bytes) -> bool: ...
    def hand_over(self) -> None: ...
    def follow_line(self) -> None: ...
    def review(self) -> None: ...


class Line(asyncio.Protocol):
    def __init__(self, node: int, wish: Wish) -> None:
        self.node = node
        self.process = int.from_bytes(os.urandom(4)) | 1
        """Not its pid, which a successor may get while frames are still on their way."""
        self.links: dict[int, int] = {}
        """By node, ours included. A link's number changes whenever messages may have been lost."""
        self.fit: set[int] = set()
        """The nodes to which frames should go by the exchange. None unless it ticks."""
        self.tick_s = 0.0
        self.handlers: dict[int, Callable[[int, int, bytes], None]] = {}
        """For a plugin's kinds of message. Each takes the node, the number and the body."""
        self.on_change: list[Callable[[], None]] = []
        self.paths: dict[int, Path] = {}
        self.unsettled: dict[Path, None] = {}
        """The paths that await or owe an acknowledgement."""
        self.path_numbers = itertools.count(1)
        self.far_frames = 0
        """Sent to other nodes by either way, since the last review."""
        self._wish = wish
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._lost = asyncio.Event()
        self._unsent: list[bytes] = []
        self._due: deque[Callable[[], None]] = deque()
        self._received = bytearray()
        self._is_flushing = False
        self._attachments = self._silent_reviews = self._wished_ns = 0

    def join(self, socket_path: str) -> None:
        """From now on, this loop's connections offer to use the exchange."""
        _lines[self._loop] = self
        self._attaching = self._loop.create_task(self._keep_attached(socket_path))
        self._loop.call_later(REVIEW_S, self._review)

    def send(self, kind: int, node: int, number: int, body: bytes = b"", process: int = 0) -> None:
        """It leaves at the end of this pass of the loop."""
        self._unsent += HEAD.pack(len(body), kind, node, process, number), body
        if not self._is_flushing:
            self._is_flushing = True
            self._loop.call_soon(self.flush)

    def before_flush(self, callback: Callable[[], None]) -> None:
        """So that all the connections' frames share one callback and one write."""
        self._due.append(callback)
        if not self._is_flushing:
            self._is_flushing = True
            self._loop.call_soon(self.flush)

    def flush(self) -> None:
        self._is_flushing = True
        try:
            while self._due:
                self._due.popleft()()
        finally:
            self._is_flushing = False
        unsent, self._unsent = self._unsent, []
        if unsent and (transport := self._transport) and not transport.is_closing():
            transport.write(b"".join(unsent))
            if transport.get_write_buffer_size() > MOST_UNSENT_BYTES:
                transport.abort()

    async def _keep_attached(self, socket_path: str) -> None:
        while True:
            self._lost.clear()
            with suppress(OSError):
                await self._loop.create_unix_connection(lambda: self, socket_path)
                await self._lost.wait()
            await asyncio.sleep(RETRY_S)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._attachments += 1
        self._silent_reviews = self._wished_ns = 0
        self._unsent.clear()
        self._received.clear()
        self.send(HELLO, 0, 0, process=self.process)

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._adopt({}, set(), 0.0)
        self._lost.set()

    def data_received(self, data: bytes) -> None:
        # A withdrawal comes by the connection's own socket, behind a copy of its call. If both
        # have waited for this process, that socket must be read first.
        self._silent_reviews = 0
        self._received += data
        self._loop.call_soon(self._take_messages)

    def _take_messages(self) -> None:
        data, at, paths = bytes(self._received), 0, self.paths
        woken: dict[Path, None] = {}
        others: list[tuple[int, int, int, bytes]] = []
        while at + HEAD.size <= len(data):
            size, kind, node, _, number = HEAD.unpack_from(data, at)
            if (end := at + HEAD.size + size) > len(data):
                break
            body, at = data[end - size : end], end
            if kind != FRAME:
                others.append((kind, node, number, body))
            elif (path := paths.get(number)) and path.receive(node, body):
                woken[path] = None
        del self._received[:at]
        for kind, node, number, body in others:
            if kind == STATE and node == self.node:
                self._take_state(body)
            elif handler := self.handlers.get(kind):
                handler(node, number, body)
        for path in woken:
            path.hand_over()

    def _take_state(self, body: bytes) -> None:
        if self._transport is None:
            return
        offset_ns, tick_ns = PACE.unpack_from(body)
        clock.follow_beat_clock(offset_ns / 1e9)
        states = list(LINK.iter_unpack(body[PACE.size :]))
        links = {node: generation for node, generation, _ in states}
        links[self.node] = self._attachments
        self._adopt(links, {node for node, _, is_fit in states if is_fit}, tick_ns / 1e9)

    def _adopt(self, links: dict[int, int], fit: set[int], tick_s: float) -> None:
        if (links, fit, tick_s) != (self.links, self.fit, self.tick_s):
            self.links, self.fit, self.tick_s = links, fit, tick_s
            gatherer(self._loop).is_ticking = bool(tick_s)
            for path in list(self.paths.values()):
                path.follow_line()
            for callback in self.on_change:
                callback()

    def _review(self) -> None:
        self._loop.call_later(REVIEW_S, self._review)
        unsettled, self.unsettled = self.unsettled, {}
        for path in unsettled:
            path.review()
        frames, self.far_frames = self.far_frames, 0
        wished_ns = round(1e9 * self._wish.tick_s(frames / REVIEW_S, len(self.links)))
        if self._transport is None:
            return
        if wished_ns != self._wished_ns:
            self._wished_ns = wished_ns
            self.send(WISH, 0, wished_ns)
        self._silent_reviews += bool(self.tick_s)
        if self._silent_reviews > SILENT_REVIEWS:
            self._transport.abort()


_lines: WeakKeyDictionary[asyncio.AbstractEventLoop, Line] = WeakKeyDictionary()


def line_of(loop: asyncio.AbstractEventLoop) -> Line | None:
    """None in a process that takes no part, such as a supervisor or a command."""
    return _lines.get(loop)
