"""Who is in a room now, kept up to date one change at a time."""

from collections.abc import Iterator
from functools import cached_property
from heapq import nsmallest
from itertools import chain, islice
from operator import itemgetter

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import key_of, key_of_texts, parts_of
from cairn.protocol.names import MEMBER
from cairn.rooms.model import StateChange
from cairn.rooms.store.head import Head
from cairn.rooms.store.schema import KNOWN_SERVERS, MEMBERS, NUMBER_BYTES, SERVERS

FIRST_PAGE_ROWS = 8
"""Most readers want only a few members."""
EARLIEST = 6
"""Five heroes for a room's name, and the reader."""
MAX_RANKED = 2000
"""Members are ranked inside an event's step, so only so many can be."""
_INDEXED = {"join": b"j", "invite": b"i", "knock": b"k", "ban": b"b"}


def earliest_of(members: Iterator[tuple[str, int]]) -> list[tuple[str, int]]:
    return nsmallest(EARLIEST, islice(members, MAX_RANKED), key=itemgetter(1))


class Roster:
    def __init__(self, shard: Shard, prefix: bytes, head: Head) -> None:
        self._shard = shard
        self._prefix = prefix
        self._head = head
        self._earliest: list[tuple[str, int]] = []

    @cached_property
    def servers(self) -> dict[str, int]:
        rows = SERVERS.under(self._shard, self._prefix)
        return {key[len(self._prefix) :].decode(): int.from_bytes(count) for key, count in rows}

    def members(
        self, membership: str, server: str | None, after: str | None
    ) -> Iterator[tuple[str, int]]:
        stem = self._prefix + _INDEXED[membership]
        start = b"" if after is None else self._key(membership, after) + b"\0"
        prefix = stem if server is None else stem + key_of(server)
        for key, number in MEMBERS.under(self._shard, prefix, start, FIRST_PAGE_ROWS):
            host, name = parts_of(key[len(stem) :], str, str)
            yield f"{name}:{host}", int.from_bytes(number)

    def earliest(self) -> list[tuple[str, int]]:
        """The joined and invited members whose events came first."""
        if not self._earliest:
            present = (self.members(membership, None, None) for membership in ("join", "invite"))
            self._earliest = earliest_of(chain.from_iterable(present))
        return self._earliest

    def apply(self, change: StateChange) -> None:
        (kind, user_id), old, new = change.key, change.old_membership, change.new_membership
        if kind != MEMBER:
            return
        if len(self._earliest) < EARLIEST or any(
            0 < number <= self._earliest[-1][1] for number in (change.old, change.new)
        ):
            self._earliest = []
        if new in _INDEXED:
            MEMBERS.put(self._shard, self._key(new, user_id), change.new.to_bytes(NUMBER_BYTES))
        if old == new:
            return
        if old in _INDEXED:
            MEMBERS.delete(self._shard, self._key(old, user_id))
        # Only an import or a ban starts a user's story with a departure. A stranger's is a knock.
        if new == "join" or (old is None and new in ("leave", "ban")):
            self._note_known(user_id.partition(":")[2])
        counts = self._head.member_counts
        for membership, step in ((old, -1), (new, 1)):
            if membership is not None:
                counts[membership] = counts.get(membership, 0) + step
            if membership == "join":
                self._count_server(user_id.partition(":")[2], step)

    def _note_known(self, server: str) -> None:
        if server not in self.servers and not KNOWN_SERVERS.get(self._shard, server.encode()):
            KNOWN_SERVERS.put(self._shard, server.encode(), b"\1")

    def _count_server(self, server: str, step: int) -> None:
        was, key = self.servers.get(server, 0), self._prefix + server.encode()
        if count := was + step:
            self.servers[server] = count
            SERVERS.put(self._shard, key, count.to_bytes(4))
        else:
            del self.servers[server]
            SERVERS.delete(self._shard, key)
        if not (was and count):
            self._head.servers_version += 1

    def _key(self, membership: str, user_id: str) -> bytes:
        name, _, server = user_id.partition(":")
        return self._prefix + _INDEXED[membership] + key_of_texts(server, name)
