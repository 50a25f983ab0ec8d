"""Checks a copy's rows, read from the new cluster's own engine, against the old cluster's.

Neither side stops. Each page is compared at the record that the old owner digested it at, and both
sides apply the same records afterwards, so a page that matched once stays matched.
"""

import asyncio
from collections.abc import Sequence

from cairn.cluster.commit.replica import FIRST_KEY, Replica
from cairn.move.inspection import Page, digest_page


class Mismatch(Exception):
    """The same records have given different rows."""


class Verifier:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._erasures = replica.erasures
        self._start: bytes | None = FIRST_KEY
        self._has_finished = False
        self._pages = self.first_pages = 0
        """The most that matched in one pass, up to the first time that all had. A copy that is
        rebuilt again and again therefore stops gaining."""

    @property
    def start(self) -> bytes | None:
        """The first key that is still to be checked, or None once all are."""
        if self._erasures != self._replica.erasures:
            self._erasures, self._start, self._pages = self._replica.erasures, FIRST_KEY, 0
        return self._start

    async def compare(
        self, start: bytes, pages: list[Page], after: int = 0, records: Sequence[bytes] = ()
    ) -> None:
        """Step the copy to each page's record. Pages that it cannot stop at are left for later.

        `records` are those that follow `after`, if they are at hand. Others are read from the log.
        """
        expected: bytes | None = start
        for page in pages:
            await self._replica.take_records(after, list(records[: max(0, page.sequence - after)]))
            await self._replica.catch_up(page.sequence)
            if expected is None or (self.start, self._replica.sequence) != (
                expected,
                page.sequence,
            ):
                return
            digest, following = digest_page(self._replica, expected)
            if digest != page.digest:
                raise Mismatch(f"Table {expected[0]} or a later one differs")
            expected = self._start = following
            self._pages += not self._has_finished
            self.first_pages = max(self.first_pages, self._pages)
            self._has_finished |= following is None
            await asyncio.sleep(0)
