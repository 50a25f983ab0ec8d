"""A fixed number of places for some kind of work, shared fairly among parties.

    async with self._reads.take():
        ...

Use it instead of a semaphore wherever a request can be the cause of the wait.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from math import inf

from cairn.protocol.errors import retry_later
from cairn.runtime.abandonment import Abandoned
from cairn.runtime.memory import RETRY_AFTER_MS
from cairn.runtime.parties import Callers, parties, party

CLIENT_PATIENCE_S = 20.0
"""Clients give up at 30 s, and take a 429 well."""

_Turn = asyncio.Future[str | None]
"""Its result is the party that has got the place, or None if nobody wants it any more."""


class Places:
    """A free place goes to the party that holds the fewest, and equals take turns.

    No party holds more than `share`. There are `spare` more places for parties that hold none,
    so that a few whose work hangs cannot stop everybody's.
    """

    def __init__(self, count: float, share: float = inf, spare: int = 0) -> None:
        self._count, self._share, self._spare = count, share, spare
        self._taken = 0
        self._held: Counter[str] = Counter()
        self._lines: dict[str, dict[_Turn, None]] = {}

    @asynccontextmanager
    async def take(self, patience_s: float | None = None) -> AsyncIterator[None]:
        """Refuses with a retry when the patience ends."""
        if self._has_room_for(name := party()):
            self._count_place(name, 1)
        else:
            name = await self._wait(patience_s)
        try:
            yield
        finally:
            self._free(name)

    async def _wait(self, patience_s: float | None) -> str:
        """Shared work stands in each caller's line, so none waits behind another's backlog."""
        turn: _Turn = asyncio.get_running_loop().create_future()
        current = parties()
        callers = Callers(current) if isinstance(current, str) else current
        names: set[str] = set()

        def stand_in_lines() -> None:
            if turn.done():
                return
            if not callers.names and callers.give_up:
                callers.give_up()
                turn.set_result(None)
            self._move(turn, names, () if turn.done() else callers.names or [callers.one()])
            self._let_in()

        callers.watchers.add(stand_in_lines)
        try:
            stand_in_lines()
            await asyncio.wait([turn], timeout=patience_s)
        except BaseException:
            if turn.done() and (name := turn.result()) is not None:
                self._free(name)
            raise
        finally:
            callers.watchers.remove(stand_in_lines)
            self._move(turn, names, ())
        if not turn.done():
            raise retry_later("The server is busy", RETRY_AFTER_MS)
        if (name := turn.result()) is None:
            raise Abandoned("Everyone who asked has hung up")
        return name

    def _move(self, turn: _Turn, names: set[str], wanted: Iterable[str]) -> None:
        for name in names.symmetric_difference(wanted):
            if name in names:
                names.remove(name)
                self._leave_line(name, turn)
            else:
                names.add(name)
                self._lines.setdefault(name, {})[turn] = None

    def _leave_line(self, name: str, turn: _Turn) -> None:
        if turn in (line := self._lines.get(name, {})):
            del line[turn]
            if not line:
                del self._lines[name]

    def _has_room_for(self, name: str) -> bool:
        held = self._held[name]
        return held < self._share and self._taken < self._count + (0 if held else self._spare)

    def _count_place(self, name: str, more: int) -> None:
        self._taken += more
        self._held[name] += more
        if not self._held[name]:
            del self._held[name]

    def _free(self, name: str) -> None:
        self._count_place(name, -1)
        if name in self._lines:
            self._lines[name] = self._lines.pop(name)
        self._let_in()

    def _let_in(self) -> None:
        while self._lines and self._taken < self._count + self._spare:
            # The search is short, as every line that it passes holds a place.
            name = next((each for each in self._lines if each not in self._held), None)
            name = min(self._lines, key=self._held.__getitem__) if name is None else name
            if not self._has_room_for(name):
                return
            self._leave_line(name, turn := next(iter(self._lines[name])))
            if not turn.done():
                self._count_place(name, 1)
                turn.set_result(name)
