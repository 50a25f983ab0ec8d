"""Asking many storage nodes at once, without waiting on those that are down or slow."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence, Sized
from typing import Any, TypeVar

from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.storage.vault.fragment import FragmentStore
from cairn.storage.vault.placement import spares

T = TypeVar("T")

NodeList = Callable[[], Sequence[str]]

STRAGGLER_GRACE_S = 0.5
SHUN_S = 2.0
ANSWER_TIMEOUT_S = 60.0
"""For a node that is alive, and so keeps its connection, but whose disk has hung."""


class Peers:
    """The storage nodes, and which of them are shunned for having lately failed or lagged."""

    def __init__(
        self,
        nodes: NodeList,
        leaving: NodeList,
        store_at: Callable[[str], FragmentStore],
        probe: Callable[[FragmentStore], Awaitable[object]],
    ) -> None:
        """A shunned node is welcome again once `probe` succeeds."""
        self.nodes = nodes
        self.store_at = store_at
        self.shunned: set[str] = set()
        self._probe = probe
        self._leaving = leaving
        self._background: set[asyncio.Task[Any]] = set()

    def everyone(self) -> list[str]:
        """Nodes that are leaving are read from, but hold nothing that is counted on."""
        return list(dict.fromkeys([*self.nodes(), *self._leaving()]))

    async def probe(self, node: str) -> object:
        return await self._probe(self.store_at(node))

    def shun(self, node: str) -> None:
        if node not in self.shunned:
            self.shunned.add(node)
            self.spawn(self._await_return(node))

    async def ask(
        self,
        nodes: Iterable[str],
        question: Callable[[str], Awaitable[T]],
        is_enough: Callable[[dict[str, T]], bool],
        grace_s: float,
    ) -> dict[str, T]:
        """The answers of the nodes that give one.

        Once the answers are enough, shunned nodes are not waited for, and the rest get the grace
        and as long again as has passed, so that load which slows every node blames none.
        """
        answers: dict[str, T] = {}
        started = monotonic_s()
        deadline = started + ANSWER_TIMEOUT_S
        asking = {self.spawn(self.attempt(node, question, answers)): node for node in nodes}
        while asking:
            if is_enough(answers):
                if self.shunned.issuperset(asking.values()):
                    break
                deadline = min(deadline, 2 * monotonic_s() - started + grace_s)
            done, _ = await asyncio.wait(
                asking, timeout=deadline - monotonic_s(), return_when=asyncio.FIRST_COMPLETED
            )
            if not done:
                break
            for task in done:
                del asking[task]
                task.result()
        for node in asking.values():
            self.shun(node)
        return dict(answers)

    async def ask_majority(self, question: Callable[[str], Awaitable[T]]) -> dict[str, T]:
        """Ask everyone. Raises `Unavailable` unless more than the largest minority answers."""
        spare = spares(len(self.nodes()))
        answers = await self.ask(
            self.everyone(), question, lambda answers: len(answers) > spare, STRAGGLER_GRACE_S
        )
        self.require_majority(answers)
        return answers

    def require_majority(self, answers: Sized) -> None:
        if len(answers) <= spares(count := len(self.nodes())):
            raise Unavailable(f"Only {len(answers)} of {count} storage nodes answer")

    async def attempt(
        self, node: str, question: Callable[[str], Awaitable[T]], answers: dict[str, T]
    ) -> None:
        """Record the node's answer, or shun it."""
        try:
            async with asyncio.timeout(ANSWER_TIMEOUT_S):
                answers[node] = await question(node)
        except (Unavailable, TimeoutError):
            self.shun(node)

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._background.add(task)
        task.add_done_callback(self._background.discard)
        return task

    def close(self) -> None:
        for task in self._background:
            task.cancel()

    async def _await_return(self, node: str) -> None:
        answers: dict[str, object] = {}
        while not answers and node in self.everyone():
            await asyncio.sleep(SHUN_S)
            await self.attempt(node, self.probe, answers)
        self.shunned.discard(node)
