"""Rate limits.

Each front counts for itself, so that checking one costs no call. But those that slow down guessing
are counted on the caller's shard, or they would grow with the number of fronts.
"""

import math
from dataclasses import dataclass
from typing import ClassVar

from cairn.cluster.front import Front
from cairn.cluster.settings import Section
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import retry_later
from cairn.runtime.cache import Cache
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass

CALLERS = MemoryClass("rate limits", 32 * MIB, is_needed=True)


class LimitSettings(Section, frozen=True):
    table: ClassVar[str] = "limits"

    rate: bool = True
    """Whether to limit how often one user or address may send, join, sign in and upload."""


@dataclass(frozen=True, slots=True, eq=False)
class Rate:
    per_second: float
    burst: int


SEND = Rate(5, 50)
JOIN = Rate(0.5, 20)
INVITE = Rate(1, 50)
CREATE_ROOM = Rate(0.2, 20)
LOGIN = Rate(0.1, 10)
WRONG_PASSWORD = Rate(0.05, 10)
REGISTER = Rate(0.05, 10)
PROFILE = Rate(0.1, 10)
UPLOAD = Rate(1, 50)
KEY_CHANGE = Rate(1, 50)
TO_DEVICE = Rate(20, 500)
LOOKUP = Rate(10, 100)
MAIL_FROM = Rate(0.02, 10)
MAIL_TO = Rate(1 / 600, 5)
_SHARED = (LOGIN, WRONG_PASSWORD, REGISTER, MAIL_FROM, MAIL_TO)


class Limiter:
    def __init__(self, owner: Front | Shard) -> None:
        self._is_on = owner.settings.of(LimitSettings).rate
        self._rested_at: Cache[tuple[Rate, str], float] = Cache(
            CALLERS, lambda key, _: 130 + len(key[1])
        )
        """When each caller's whole burst will be available again."""

    def spend(self, rate: Rate, caller: str, count: int = 1, *, may_owe: bool = False) -> None:
        if not self._is_on:
            return
        now = monotonic_s()
        rested_at = max(now, self._rested_at.get((rate, caller), now)) + count / rate.per_second
        wait_s = rested_at - now - rate.burst / rate.per_second
        if wait_s > 1e-6 and not may_owe:
            raise retry_later("Too many requests", math.ceil(wait_s * 1000))
        self._rested_at[rate, caller] = rested_at

    def refund(self, rate: Rate, caller: str) -> None:
        if (rate, caller) in self._rested_at:
            self._rested_at[rate, caller] -= 1 / rate.per_second


def limit_rate(front: Front, rate: Rate, caller: str) -> None:
    """Count one action by a user ID or an address, or raise `M_LIMIT_EXCEEDED`."""
    front.service(Limiter).spend(rate, caller)


async def limit_everywhere(front: Front, rate: Rate, caller: str) -> None:
    """Like `limit_rate`, with one count for all fronts."""
    if front.settings.of(LimitSettings).rate:
        await front.cluster.call(spend_shared, caller, _SHARED.index(rate))


async def refund_everywhere(front: Front, rate: Rate, caller: str) -> None:
    if front.settings.of(LimitSettings).rate:
        # A task of its own, as it is owed though the client has hung up.
        await front.tasks.spawn(front.cluster.call(refund_shared, caller, _SHARED.index(rate)))


@operation("accounts.spend_shared")
def spend_shared(shard: Shard, caller: str, which: int) -> None:
    shard.local(Limiter).spend(_SHARED[which], caller)


@operation("accounts.refund_shared")
def refund_shared(shard: Shard, caller: str, which: int) -> None:
    shard.local(Limiter).refund(_SHARED[which], caller)
