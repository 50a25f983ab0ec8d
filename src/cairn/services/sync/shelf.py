"""Where sessions rest between a device's requests, and the memory that they may take."""

import asyncio
from collections import OrderedDict
from functools import partial
from typing import Generic, TypeVar

from cairn.cluster.front import Front
from cairn.protocol.errors import retry_later
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, RETRY_AFTER_MS, MemoryClass, Reservation

IDLE_S = 120.0
SESSIONS = MemoryClass("sync sessions", 512 * MIB, owner_bytes=32 * MIB)
"""By user. A session that rests is only a cache, so it is closed to make room."""

Key = tuple[str, ...]
"""It starts with the user's ID and the device's."""


class Session:
    key: Key
    reservation: Reservation | None = None
    rested_at = 0.0

    def memory_bytes(self) -> int:
        raise NotImplementedError

    def interrupt(self) -> None:
        """End the request that is under way as soon as it can be."""
        raise NotImplementedError

    def close(self) -> None:
        raise NotImplementedError


T = TypeVar("T", bound=Session)


class Shelf(Generic[T]):
    """A session that is in use is off the shelf, so a device's second request gets its own."""

    def __init__(self, front: Front) -> None:
        self._resting: OrderedDict[Key, T] = OrderedDict()
        self._of_user: dict[str, dict[T, None]] = {}
        self.peek = self._resting.get
        front.tasks.repeat(self._close_idle, IDLE_S / 8)

    def take(self, key: Key) -> T | None:
        return self._resting.pop(key, None)

    def put(self, session: T) -> None:
        if (other := self.take(session.key)) is not None:
            self.close(other)
        held, size = session.reservation, session.memory_bytes()
        if held is not None and (size <= held.size or held.resize(2 * size)):
            session.rested_at = monotonic_s()
            self._resting[session.key] = session
        else:
            self.close(session)

    def reserve(self, session: T) -> None:
        """For a session that is new, or has grown. A 429 if the user's others are all in use."""
        user_id, size = session.key[0], session.memory_bytes()
        self._forget(session)
        spare = [other for other in self._of_user.get(user_id, ()) if self._is_resting(other)]
        while spare and SESSIONS.held_by(user_id) + size > SESSIONS.owner_bytes:
            self._evict(spare.pop(0))
        while self._resting and SESSIONS.used_bytes + size > SESSIONS.limit_bytes:
            self._evict(next(iter(self._resting.values())))
        session.reservation = SESSIONS.try_reserve(user_id, size, partial(self._evict, session))
        if session.reservation is None:
            raise retry_later("Too many syncs are open at once", RETRY_AFTER_MS)
        self._of_user.setdefault(user_id, {})[session] = None

    def close(self, session: T) -> None:
        """For one that is off the shelf."""
        self._forget(session)
        session.close()

    def dismiss(self, user_id: str, device_id: str) -> None:
        """Have the device's open requests answered now. Their sessions are then closed."""
        for session in list(self._of_user.get(user_id, ())):
            if session.key[1] == device_id and not self._is_resting(session):
                self._forget(session)
                session.interrupt()

    def _forget(self, session: T) -> None:
        if session.reservation is not None:
            session.reservation.release()
            session.reservation = None
            del self._of_user[session.key[0]][session]
            if not self._of_user[session.key[0]]:
                del self._of_user[session.key[0]]

    def _is_resting(self, session: T) -> bool:
        return self._resting.get(session.key) is session

    def _evict(self, session: T) -> None:
        if self._is_resting(session):
            self.close(self._resting.pop(session.key))
        else:
            session.interrupt()

    async def _close_idle(self) -> None:
        while self._resting:
            if (oldest := next(iter(self._resting.values()))).rested_at > monotonic_s() - IDLE_S:
                return
            self._evict(oldest)
            await asyncio.sleep(0)
