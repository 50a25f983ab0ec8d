"""How many bytes of events one member may add, so that no one member displaces all history.

The count is on the member's shard, so it is the same on every front and outlasts a restart. A front
reports in lumps, and so most sends cost no call.
"""

from cairn.cluster.front import Front
from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.errors import forbidden, retry_later
from cairn.runtime.cache import Cache
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import MIB, MemoryClass
from cairn.services.accounts.limits import LimitSettings
from cairn.services.accounts.state_allowance import has_room_for_state, spend_on_join
from cairn.services.bridges.front.registry import LastHeard

SHARE, RENEWAL_DAYS = 0.05, 30
"""A member may write this part of the budget at once, and regains it over so many days."""
LEAST_DAILY_BYTES = 1_000_000
"""A day's talk, however small the budget."""
EVENT_BYTES = 300
"""About what an event costs beside its content, once packed."""
LUMP_BYTES = 16_000
_TOO_MUCH_STATE = (
    "With this, your rooms and state events would take more of this server's disk than one member "
    "may. Ask the operator to allow you more, with cairn budget member"
)

SPENT = Records(208, "members' allowances", tuple[int, int], Retention(Keep.FLOOR, "One a user."))
"""The bytes that were not yet regained, and the time then."""
UNREPORTED = MemoryClass("unreported allowances", 8 * MIB)


class Allowances:
    def __init__(self, front: Front) -> None:
        self._front = front
        self.is_on = front.settings.of(LimitSettings).rate
        self._unreported: Cache[str, int] = Cache(UNREPORTED, lambda user, _: 130 + len(user))
        self._refused: Cache[tuple[str, bool], bool] = Cache(
            UNREPORTED, lambda key, _: 200 + len(key[0])
        )

    def payer_of(self, user_id: str) -> str:
        return self._front.service(LastHeard).registry.payer_of(user_id)

    async def count(self, user_id: str, size: int) -> None:
        """Bytes that we add to a request which has been let in. Only later ones can be refused."""
        if not self.is_on:
            return
        user_id = self.payer_of(user_id)
        unreported = self._unreported[user_id] = self._unreported.get(user_id, 0) + size
        if unreported >= LUMP_BYTES and await self._report(user_id, 0, is_remedy=False):
            self._refused[user_id, True] = True

    async def spend(
        self, user_id: str, size: int, events: int, is_remedy: bool = False, is_state: bool = False
    ) -> None:
        """Count `events` with `size` bytes of content in all, or raise `M_LIMIT_EXCEEDED`.

        A remedy, such as a redaction or a ban, may overdraw by as much again.
        State must also fit in the `state_allowance`, or gets a 403.
        """
        if not self.is_on:
            return
        user_id = self.payer_of(user_id)
        size, earlier = size + events * EVENT_BYTES, self._unreported.get(user_id, 0)
        call = self._front.cluster.call
        if is_state and not await call(has_room_for_state, user_id, size, is_remedy):
            raise forbidden(_TOO_MUCH_STATE)
        if earlier + size < LUMP_BYTES and not self._refused.get((user_id, is_remedy)):
            self._unreported[user_id] = earlier + size
            return
        if wait_ms := await self._report(user_id, size, is_remedy):
            raise retry_later(
                "You have sent as much as one member may for now. Wait, or send less at once",
                wait_ms,
            )

    async def spend_on_join(self, user_id: str, room_id: str, size: int) -> None:
        """Count a room's packed state, or raise a 403."""
        payer = self.payer_of(user_id)
        if self.is_on and not await self._front.cluster.call(spend_on_join, payer, room_id, size):
            raise forbidden(_TOO_MUCH_STATE)

    async def _report(self, user_id: str, size: int, is_remedy: bool) -> int:
        earlier = self._unreported.pop(user_id) or 0
        try:
            wait_ms = await self._front.cluster.call(spend_bytes, user_id, earlier, size, is_remedy)
        except Unavailable:
            self._unreported[user_id] = self._unreported.get(user_id, 0) + earlier
            raise
        self._refused[user_id, is_remedy] = wait_ms > 0
        return wait_ms


@operation("accounts.spend_bytes")
def spend_bytes(shard: Shard, user_id: str, earlier: int, size: int, is_remedy: bool) -> int:
    """Gives 0, or how long `size` must wait. `earlier` has been written, so it always counts."""
    if not shard.host.budget_bytes:
        return 0
    most = max(SHARE * shard.host.budget_bytes, LEAST_DAILY_BYTES) * (2 if is_remedy else 1)
    spent, now_ms = _not_regained(shard, user_id) + earlier, aged_ms(shard)
    # A request may be larger than the whole allowance, as an upgrade is. It is then repaid later.
    excess = spent + min(size, most / 2) - most
    if excess <= 0 or earlier:
        SPENT.put(shard, user_id, value=(spent + (size if excess <= 0 else 0), now_ms))
    return 0 if excess <= 0 else int(excess / _regained_per_ms(shard)) + 1


def _not_regained(shard: Shard, user_id: str) -> int:
    spent, at_ms = SPENT.get(shard, user_id) or (0, 0)
    return max(0, spent - int(max(0, aged_ms(shard) - at_ms) * _regained_per_ms(shard)))


def _regained_per_ms(shard: Shard) -> float:
    return max(SHARE * shard.host.budget_bytes / RENEWAL_DAYS, LEAST_DAILY_BYTES) / DAY_MS
