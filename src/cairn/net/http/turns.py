"""The order in which one lane's waiting requests start.

Addresses take turns, and so do the senders at one address, which may be a proxy or an office.
Whoever's requests have taken more time than a turn is worth sits turns out (deficit round robin).
That debt also shrinks with the clock. A server has one transaction in flight, which grows while it
waits. If only turns paid for it, each wait in a crowd would make the next one longer.
A sender is named by its credentials before they are checked. False ones only divide the time of
their own address.
"""

import re
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable
from typing import TypeVar

from cairn.net.http.connection import party_of
from cairn.net.http.request import HttpRequest, Meter
from cairn.runtime.cache import FixedCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass

T = TypeVar("T")

QUANTUM_S = 0.001
FREE_SHARE = 0.25
"""Of the process's time. Whoever takes less has no debt by the time that they come again."""
LONGEST_REST_S = 1.0
"""Nobody sits out for longer, or one costly request in a crowd would starve its sender."""
_ORIGIN = re.compile(rb'origin="?([^",]*)')


class _Account(Meter):
    """`used_s` is the time that its turns have not yet paid for."""

    served_at = paid_at = 0.0


_accounts: "FixedCache[Hashable, _Account]" = fixed_cache(MemoryClass("time owed", 4 * MIB), 400)


class Turns:
    def __init__(self) -> None:
        self._addresses = OrderedDict[_Account, OrderedDict[_Account, deque[HttpRequest]]]()

    def __bool__(self) -> bool:
        return bool(self._addresses)

    def add(self, request: HttpRequest) -> None:
        address = party_of(request.peer_address())
        credentials = request.headers.get(b"authorization", b"")
        if origin := _ORIGIN.search(credentials):
            credentials = origin[1]
        outer, inner = request.meters = self._account(address), self._account(address, credentials)
        self._addresses.setdefault(outer, OrderedDict()).setdefault(inner, deque()).append(request)

    def take(self, now_s: float) -> HttpRequest:
        address, senders = _pop_next(self._addresses, now_s)
        sender, requests = _pop_next(senders, now_s)
        request = requests.popleft()
        if requests:
            senders[sender] = requests
        if senders:
            self._addresses[address] = senders
        return request

    def remove(self, is_meant: Callable[[HttpRequest], bool]) -> list[HttpRequest]:
        """The others keep their places."""
        removed: list[HttpRequest] = []
        for address, senders in list(self._addresses.items()):
            for sender, requests in list(senders.items()):
                for _ in range(len(requests)):
                    request = requests.popleft()
                    (removed if is_meant(request) else requests).append(request)
                if not requests:
                    del senders[sender]
            if not senders:
                del self._addresses[address]
        return removed

    def _account(self, *names: Hashable) -> _Account:
        if (account := _accounts.get(key := (self, hash(names)))) is None:
            account = _accounts[key] = _Account()
        return account


def _pop_next(waiting: OrderedDict[_Account, T], now_s: float) -> tuple[_Account, T]:
    while True:
        account, line = waiting.popitem(last=False)
        is_excused = not waiting or now_s - account.served_at > LONGEST_REST_S
        paid_s, account.paid_at = QUANTUM_S + FREE_SHARE * (now_s - account.paid_at), now_s
        account.used_s = 0.0 if is_excused else max(0.0, account.used_s - paid_s)
        if not account.used_s:
            account.served_at = now_s
            return account, line
        waiting[account] = line
