"""Rate limits.

Each front counts for itself, so that checking one costs no call. But those that slow down guessing
are counted on the caller's shard, or they would grow with the number of fronts.
"""

import ipaddress
import math
from contextvars import ContextVar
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
    first_tries: "Rate | None" = None
    """Each source's own count. As much of `burst` is kept for sources that are within theirs."""


SEND = Rate(5, 50)
JOIN = Rate(0.5, 20)
INVITE = Rate(1, 50)
CREATE_ROOM = Rate(0.2, 20)
LOGIN = Rate(0.1, 10)
WRONG_PASSWORD = Rate(0.05, 10, first_tries=Rate(3 / 86_400, 3))
REGISTER = Rate(0.05, 10)
PROFILE = Rate(0.1, 10)
UPLOAD = Rate(1, 50)
KEY_CHANGE = Rate(1, 50)
TO_DEVICE = Rate(20, 500)
LOOKUP = Rate(10, 100)
MAIL_FROM = Rate(0.02, 10)
MAIL_TO = Rate(1 / 600, 6, first_tries=Rate(1 / 86_400, 1))
_SHARED = (LOGIN, WRONG_PASSWORD, REGISTER, MAIL_FROM, MAIL_TO)
_HOST_PREFIX, _SITE_PREFIX = 64, 48
"""How much of an IPv6 address one machine, and one customer, cannot choose."""

_is_lifted = ContextVar("are_limits_lifted", default=False)


def lift_limits() -> None:
    """For the rest of this request, which is a bridge's."""
    _is_lifted.set(True)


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
        if not may_owe:
            _refuse_for(self._wait_s(rate, caller, count))
        now = monotonic_s()
        rested_at = max(now, self._rested_at.get((rate, caller), now))
        self._rested_at[rate, caller] = rested_at + count / rate.per_second

    def spend_from(self, rate: Rate, caller: str, source: str) -> None:
        """Sources that keep trying cannot use up the first tries of another."""
        if rate.first_tries is None:
            raise ValueError("The rate keeps no first tries")
        own = rate.first_tries, f"{caller} {source}"
        kept_for_others = rate.first_tries.burst if self._wait_s(*own, 1) else 0
        _refuse_for(self._wait_s(rate, caller, 1 + kept_for_others))
        self.spend(rate, caller, may_owe=True)
        self.spend(*own, may_owe=True)

    def _wait_s(self, rate: Rate, caller: str, count: int) -> float:
        now = monotonic_s()
        spent_s = max(0.0, self._rested_at.get((rate, caller), now) - now)
        wait_s = spent_s + (count - rate.burst) / rate.per_second
        return wait_s if wait_s > 1e-6 else 0.0

    def refund(self, rate: Rate, caller: str) -> None:
        if (rate, caller) in self._rested_at:
            self._rested_at[rate, caller] -= 1 / rate.per_second


def _refuse_for(wait_s: float) -> None:
    if wait_s:
        raise retry_later("Too many requests", math.ceil(wait_s * 1000))


def _network_of(address: str, prefix: int) -> str:
    try:
        parsed = ipaddress.IPv6Address(address)
    except ValueError:
        return address
    return str(parsed.ipv4_mapped or ipaddress.IPv6Network((int(parsed), prefix), strict=False))


def limit_rate(front: Front, rate: Rate, caller: str) -> None:
    """Count one action by a user ID or an address, or raise `M_LIMIT_EXCEEDED`."""
    if not _is_lifted.get():
        front.service(Limiter).spend(rate, caller)


def limit_with_debt(front: Front, rate: Rate, caller: str, count: int) -> None:
    """Actions past a burst are a debt, for which the caller's next one waits."""
    if count and not _is_lifted.get():
        limiter, at_once = front.service(Limiter), min(count, rate.burst)
        limiter.spend(rate, caller, at_once)
        limiter.spend(rate, caller, count - at_once, may_owe=True)


async def limit_address(front: Front, rate: Rate, address: str) -> None:
    await limit_everywhere(front, rate, _network_of(address, _HOST_PREFIX))


async def limit_everywhere(front: Front, rate: Rate, caller: str, address: str = "") -> None:
    """Like `limit_rate`, with one count for all fronts. Give `address` if anyone can spend it."""
    if not front.settings.of(LimitSettings).rate:
        return
    if source := source_of(front, address):
        await front.cluster.call(spend_shared_from, caller, _SHARED.index(rate), source)
    else:
        await front.cluster.call(spend_shared, caller, _SHARED.index(rate))


async def refund_everywhere(front: Front, rate: Rate, caller: str, address: str = "") -> None:
    if not front.settings.of(LimitSettings).rate:
        return
    if source := source_of(front, address):
        refund = front.cluster.call(refund_shared_from, caller, _SHARED.index(rate), source)
    else:
        refund = front.cluster.call(refund_shared, caller, _SHARED.index(rate))
    await front.tasks.spawn(refund)  # A task of its own, as it is owed though the client has gone.


def source_of(front: Front, address: str) -> str:
    """The network that one customer holds."""
    return _network_of(address, _SITE_PREFIX) if address else ""


@operation("accounts.spend_shared")
def spend_shared(shard: Shard, caller: str, which: int) -> None:
    shard.local(Limiter).spend(_SHARED[which], caller)


@operation("accounts.refund_shared")
def refund_shared(shard: Shard, caller: str, which: int) -> None:
    shard.local(Limiter).refund(_SHARED[which], caller)


@operation("accounts.spend_shared_from")
def spend_shared_from(shard: Shard, caller: str, which: int, source: str) -> None:
    shard.local(Limiter).spend_from(_SHARED[which], caller, source)


@operation("accounts.refund_shared_from")
def refund_shared_from(shard: Shard, caller: str, which: int, source: str) -> None:
    refund_shared(shard, caller, which)
    if first_tries := _SHARED[which].first_tries:
        shard.local(Limiter).refund(first_tries, f"{caller} {source}")
