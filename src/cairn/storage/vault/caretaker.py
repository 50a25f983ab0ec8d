"""Keeping one folder free of garbage and its blobs whole, at a cost that follows what changes.

Each round asks the nodes which fragments they have stored since the last, and looks at only those
blobs. It goes through the whole folder when the nodes cannot say: in the first round, and after a
node has been added, restarted, long silent or damaged. A node that falls silent causes no work, as
it is assumed to keep its fragments.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence, Set

from cairn.runtime.clock import monotonic_s
from cairn.runtime.randomness import chance
from cairn.storage.vault import Judge
from cairn.storage.vault.fragment import Bookmark, listing_order
from cairn.storage.vault.mender import RECHECK_AFTER_S, SURVEY_BATCH, Mender
from cairn.storage.vault.peers import Peers

PAGE_NAMES = 512
SILENT_ROUNDS = 3
"""Until then, what a node has missed is kept for it. After that its return starts a whole pass."""


class Caretaker:
    def __init__(
        self,
        folder: str,
        judge: Judge,
        peers: Peers,
        mender: Mender,
        delete: Callable[[Sequence[str]], Awaitable[None]],
    ) -> None:
        self._folder = folder
        self._judge = judge
        self._peers = peers
        self._mender = mender
        self._delete = delete
        self._roster: object = None
        self._bookmarks: dict[str, Bookmark] = {}
        """Of the nodes that are being followed."""
        self._silences: dict[str, int] = {}
        self._in_doubt: set[str] = set()
        """Blobs to look at in the next round."""
        self._partly_deleted: set[str] = set()
        """Apart from those, as a survey that began before a deletion cannot settle the blob."""
        self._pass_due = 0.0
        """A pass also comes by the clock, for whatever the nodes have failed to report."""

    async def tend(self) -> None:
        await self._follow_nodes()
        self._in_doubt |= self._partly_deleted
        self._partly_deleted.clear()
        if self._in_doubt:
            await self._look_at(sorted(self._in_doubt))
        if monotonic_s() >= self._pass_due:
            nodes = self._answering()
            async for page in pages_of_names(self._peers, self._folder, nodes):
                for absent in self._bookmarks.keys() - nodes:
                    del self._bookmarks[absent]  # So its return starts another pass.
                await self._look_at(page)
            self._pass_due = monotonic_s() + RECHECK_AFTER_S * chance.uniform(0.75, 1)

    def note_deletion(self, name: str, done_by: Set[str]) -> None:
        if not self._bookmarks.keys() <= done_by:
            self._partly_deleted.add(name)

    async def _follow_nodes(self) -> None:
        peers, bookmarks = self._peers, self._bookmarks
        roster = list(peers.nodes()), peers.everyone()
        answers = await peers.ask_majority(
            lambda node: peers.store_at(node).arrivals(self._folder, bookmarks.get(node))
        )
        if roster != self._roster:
            self._roster, self._pass_due = roster, 0.0
        for node, (bookmark, names) in answers.items():
            bookmarks[node] = bookmark
            if names is None:
                self._pass_due = 0.0
            self._in_doubt.update(names or ())
        self._silences = {n: self._silences.get(n, 0) + 1 for n in bookmarks if n not in answers}
        for node, rounds in self._silences.items():
            if rounds >= SILENT_ROUNDS:
                del bookmarks[node]

    def _answering(self) -> list[str]:
        return [node for node in self._bookmarks if node not in self._silences]

    async def _look_at(self, names: list[str]) -> None:
        for start in range(0, len(names), SURVEY_BATCH):
            batch = names[start : start + SURVEY_BATCH]
            self._in_doubt.update(batch)
            live, garbage = await self._judge(batch)
            if garbage:
                self._in_doubt.difference_update(garbage)
                await self._delete(garbage)
            if live:
                _, settled = await self._mender.mend_batch(live, self._answering())
                if self._bookmarks.keys().isdisjoint(self._silences):
                    self._in_doubt.difference_update(settled)


async def pages_of_names(peers: Peers, folder: str, nodes: list[str]) -> AsyncIterator[list[str]]:
    """Every name of which one of the nodes holds a fragment. A node that fails leaves the list."""
    after = ""

    async def ask(node: str) -> list[str]:
        return await peers.store_at(node).names(folder, after, PAGE_NAMES)

    while True:
        answers = await peers.ask(nodes, ask, lambda _: False, 0)
        nodes[:] = answers
        peers.require_majority(answers)
        page = sorted(set[str]().union(*answers.values()), key=listing_order)[:PAGE_NAMES]
        yield page
        if len(page) < PAGE_NAMES:
            return
        after = page[-1]
