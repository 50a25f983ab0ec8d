"""Memory that is counted in bytes, against a class and an owner.

Whatever can grow with what others send belongs to a `MemoryClass`, declared at the top of its
module. A class has one limit for the whole process. What can be made again is kept in a `Cache`
(see `cairn.runtime.cache`). What cannot is reserved before it is allocated:

    BODIES = MemoryClass("request bodies", 128 * MIB)

    with BODIES.reserve(peer, length):
        ...
"""

from collections.abc import Callable, Hashable
from typing import Self

from cairn.protocol.errors import retry_later

KIB, MIB = 1 << 10, 1 << 20
RETRY_AFTER_MS = 2000
AMPLE_BYTES = 32 * MIB
"""Enough for the largest request. Work under way gets this much while the process has it."""
LEAST_BYTES, LEAST_CACHE_SHARE = 2 * MIB, 1 / 16

CLASSES: dict[str, "MemoryClass"] = {}
"""Every class of this process, by name."""


class _Account:
    """What one owner holds of a class."""

    __slots__ = ("evictable", "owner", "used_bytes")

    def __init__(self, owner: Hashable) -> None:
        self.owner = owner
        self.used_bytes = 0
        self.evictable: dict[Reservation, Callable[[], None]] = {}


class MemoryClass:
    """No owner may hold more than `owner_bytes`, which is a quarter unless given.

    Many owners together can still fill a class. Then the heaviest loses its evictable reservations,
    newest first, to any owner that would hold less, so a light user always finds room.
    """

    def __init__(
        self,
        name: str,
        limit_bytes: int,
        owner_bytes: int | None = None,
        *,
        is_fixed: bool = False,
        is_needed: bool = False,
    ) -> None:
        self.name = name
        self.most_bytes = self.limit_bytes = limit_bytes
        """The limit is below the most while memory is short. See `spare_memory`."""
        self.is_fixed = is_fixed
        """Its weights are far above what is usually taken, so only a real shortage limits it."""
        self._is_needed = is_needed
        """Its caches hold work under way, which might never end in less than `AMPLE_BYTES`."""
        self.least_bytes = min(limit_bytes, AMPLE_BYTES if is_fixed else LEAST_BYTES)
        self.refit: Callable[[], None] | None = None
        """Set for caches. It drops what is over the limit."""
        self.is_counted = True
        """False for a cache that keeps no `used_bytes`, and so must be taken for full."""
        self.owner_bytes = limit_bytes // 4 if owner_bytes is None else owner_bytes
        self.used_bytes = 0
        self._accounts: dict[Hashable, _Account] = {}
        CLASSES[name] = self

    def hold_caches(self, refit: Callable[[], None], *, is_counted: bool) -> None:
        least = max(LEAST_BYTES, int(LEAST_CACHE_SHARE * self.most_bytes))
        self.least_bytes = min(self.most_bytes, AMPLE_BYTES if self._is_needed else least)
        self.refit, self.is_counted = refit, is_counted

    def reserve(
        self, owner: Hashable, size: int, evict: Callable[[], None] | None = None
    ) -> "Reservation":
        """Raises `M_LIMIT_EXCEEDED`, with a time to retry, if there is no room for this owner."""
        if (reservation := self.try_reserve(owner, size, evict)) is None:
            raise retry_later(f"The server has no room for more {self.name}", RETRY_AFTER_MS)
        return reservation

    def try_reserve(
        self, owner: Hashable, size: int, evict: Callable[[], None] | None = None
    ) -> "Reservation | None":
        """`evict` must drop the memory at once. The reservation is released before it is called."""
        if not self._make_room(owner, size):
            return None
        account = self._accounts.get(owner)
        if account is None:
            account = self._accounts[owner] = _Account(owner)
        reservation = Reservation(self, account, size)
        if evict is not None:
            account.evictable[reservation] = evict
        return reservation

    def held_by(self, owner: Hashable) -> int:
        account = self._accounts.get(owner)
        return 0 if account is None else account.used_bytes

    def _make_room(self, owner: Hashable, size: int) -> bool:
        wanted = self.held_by(owner) + size
        if wanted > self.owner_bytes:
            return False
        while self.used_bytes + size > self.limit_bytes:
            heavier = [a for a in self._accounts.values() if a.used_bytes > wanted and a.evictable]
            if not heavier:
                return False
            reservation, evict = max(heavier, key=lambda a: a.used_bytes).evictable.popitem()
            reservation.release()
            evict()
        return True


class Reservation:
    """At least one byte, so that an owner's account lasts as long as its reservations."""

    __slots__ = ("_account", "_class", "size")

    def __init__(self, memory_class: MemoryClass, account: _Account, size: int) -> None:
        self._class, self._account, self.size = memory_class, account, 0
        self._count(max(size, 1))

    def resize(self, size: int) -> bool:
        """False, with nothing changed, if it cannot grow that much or has been released."""
        more = max(size, 1) - self.size
        if not self.size or (more > 0 and not self._class._make_room(self._account.owner, more)):
            return False
        self._count(more)
        return True

    def pin(self) -> None:
        """From now on it is not evicted."""
        self._account.evictable.pop(self, None)

    def unpin(self, evict: Callable[[], None]) -> None:
        if self.size:
            self._account.evictable[self] = evict

    def release(self) -> None:
        """Harmless to repeat."""
        if self.size:
            self._count(-self.size)
            self.pin()
            if not self._account.used_bytes:
                del self._class._accounts[self._account.owner]

    def _count(self, more: int) -> None:
        self.size += more
        self._account.used_bytes += more
        self._class.used_bytes += more

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()
