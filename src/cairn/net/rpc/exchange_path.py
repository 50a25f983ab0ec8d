"""A connection's second way for its frames: through the exchanges of the two nodes.

Both ends count the connection's frames, whichever way they go, and a frame on this path carries its
place in that count. The sender keeps it until it is acknowledged. Before any frame goes by the
connection's own socket, all that are kept are sent again there. So that socket never waits for an
exchange, and a lost link or exchange costs no connection. The receiver drops what it has had.
"""

import struct
from collections import deque
from typing import Annotated, Protocol

from msgspec import Meta

from cairn.net.rpc.exchange_line import FRAME, RECALL, Line
from cairn.runtime.clock import monotonic_s

MOST_FRAME_BYTES = 256 << 10
MOST_KEPT_BYTES = 1 << 20
ACKNOWLEDGE_BYTES = MOST_KEPT_BYTES // 8
REVIEWS_TO_ACKNOWLEDGE, REVIEWS_TO_RESEND = 2, 6
REST_S = 5.0
"""For so long a path is not used after it has been too slow."""

_PREFIX = struct.Struct("<QQ")
"""The frame's place, and how many frames its sender has taken. Alone, it only acknowledges."""

_Word = Annotated[int, Meta(ge=0, le=0xFFFFFFFF)]
Offer = tuple[Annotated[int, Meta(ge=0)], _Word, _Word]
"""An end's node, its process and its number for the path. The process is 0 while it has no line."""


class Ends(Protocol):
    """What a path needs of its connection."""

    frames_taken: int

    def write_offer(self, offer: Offer) -> None: ...
    def write_again(self, frames: list[tuple[int, bytes]]) -> None: ...
    def take_waiting_frames(self) -> None: ...


class ExchangePath:
    def __init__(self, line: Line, connection: Ends) -> None:
        self.line = line
        self.far_node = 0
        self.is_usable = False
        self.kept_bytes = 0
        self.waiting: dict[int, bytes] = {}
        """Frames that have come and are not taken yet, by place."""
        self._connection = connection
        self._number = next(line.path_numbers) & 0xFFFFFFFF
        self._far_process = self._far_number = self._link = self._offered_process = 0
        self._kept: deque[tuple[int, bytes]] = deque()
        self._sent_up_to = self._acknowledged = 0
        self._owed_bytes = self._owing_reviews = self._unanswered_reviews = 0
        self._rests_until = 0.0
        line.paths[self._number] = self
        self._offer()

    def _offer(self) -> None:
        self._offered_process = self.line.process if self.line.links else 0
        self._connection.write_offer((self.line.node, self._offered_process, self._number))

    def take_offer(self, offer: Offer) -> None:
        self.far_node, self._far_process, self._far_number = offer
        self.follow_line()

    def follow_line(self) -> None:
        """Also after a rest, or a new offer."""
        line = self.line
        if bool(line.links) != bool(self._offered_process):
            self._offer()
        link, self._link = self._link, line.links.get(self.far_node, 0)
        is_rested = monotonic_s() >= self._rests_until
        self.is_usable = bool(self._far_process) and self.far_node in line.fit and is_rested
        if not self.is_usable or link != self._link:
            self.resend()
        if not is_rested:
            line.unsettled[self] = None

    def carry(self, place: int, frame: bytes, needs_own_socket: bool) -> bool:
        """False if the frame must go by the connection's own socket, which is then ready for it."""
        self.line.far_frames += self.far_node != self.line.node
        if self.kept_bytes > MOST_KEPT_BYTES:
            self._rest()
        if not self.is_usable or needs_own_socket or len(frame) > MOST_FRAME_BYTES:
            self.resend()
            return False
        self._kept.append((place, frame))
        self.kept_bytes += len(frame)
        self._sent_up_to = place + 1
        self.line.unsettled[self] = None
        self._post(place, frame)
        return True

    def _post(self, place: int, frame: bytes) -> None:
        self._owed_bytes = self._owing_reviews = 0
        body = _PREFIX.pack(place, self._connection.frames_taken) + frame
        self.line.send(FRAME, self.far_node, self._far_number, body, self._far_process)

    def resend(self) -> None:
        if self._kept:
            kept, self.kept_bytes, self._unanswered_reviews = list(self._kept), 0, 0
            self._kept.clear()
            self._connection.write_again(kept)

    def _rest(self) -> None:
        self._rests_until = monotonic_s() + REST_S
        self.resend()
        self.follow_line()

    def receive(self, node: int, body: bytes) -> bool:
        """Whether it has brought a frame."""
        if node != self.far_node or len(body) < _PREFIX.size:
            return False
        place, self._acknowledged = _PREFIX.unpack_from(body)
        kept = self._kept
        while kept and kept[0][0] < self._acknowledged:
            self.kept_bytes -= len(kept.popleft()[1])
            self._unanswered_reviews = 0
        if len(body) == _PREFIX.size or place < self._connection.frames_taken:
            return False
        self.waiting[place] = body[_PREFIX.size :]
        self._owed_bytes += len(body)
        self.line.unsettled[self] = None
        return True

    def hand_over(self) -> None:
        self._connection.take_waiting_frames()
        if self._owed_bytes > ACKNOWLEDGE_BYTES:
            self._post(0, b"")

    def review(self) -> None:
        """Most acknowledgements ride on a frame that goes back."""
        self._owing_reviews += bool(self._owed_bytes)
        if self._owing_reviews >= REVIEWS_TO_ACKNOWLEDGE:
            self._post(0, b"")
        self._unanswered_reviews += bool(self._kept)
        if self._unanswered_reviews >= REVIEWS_TO_RESEND:
            self._rest()
        elif not self.is_usable and self._number in self.line.paths:
            self.follow_line()
        if self._kept or self._owed_bytes:
            self.line.unsettled[self] = None

    def recall(self) -> None:
        """A call has been given up. A copy that is stuck on the link must not arrive later."""
        if self._acknowledged < self._sent_up_to:
            self.line.send(RECALL, self.far_node, 0)

    def close(self) -> None:
        self.recall()
        self.is_usable, self._owed_bytes = False, 0
        self._kept.clear()
        self.waiting.clear()
        self.line.paths.pop(self._number, None)
        self.line.unsettled.pop(self, None)
