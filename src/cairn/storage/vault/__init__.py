"""The vault: immutable, checksummed blobs that survive the loss of any minority of nodes."""

from collections.abc import Awaitable, Callable, Sequence
from typing import Protocol

Judge = Callable[[list[str]], Awaitable[tuple[list[str], list[str]]]]
"""Of some names, gives those that are alive and those that are garbage. The rest can wait."""


class BlobMissing(Exception):
    """Enough nodes answered to be sure that the blob is not stored."""


class Vault(Protocol):
    """Blobs by name. Fragments describe themselves, so a name is all that a reader needs.

    A name has the form `folder/leaf`, of letters, digits and dashes, and is never used for
    different bytes. Every method raises `Unavailable` if too few nodes answer.
    """

    def parity_cost(self) -> float:
        """Bytes on disk for one in a large blob, while every node is up."""

    async def put(self, name: str, data: bytes) -> None:
        """Return once the blob would survive the loss of any minority of the storage nodes."""

    async def read(self, name: str, offset: int = 0, length: int | None = None) -> bytes:
        """A checked range of a blob, at a cost that follows the range and not the blob."""

    async def delete(self, names: Sequence[str]) -> None:
        """Remove the fragments on the nodes that answer. The caretaker finds the rest later."""

    async def names(self, folder: str) -> set[str]:
        """Every name in a folder of which any answering node holds a fragment."""

    async def mend(self, folder: str, names: Sequence[str]) -> int:
        """Rebuild lost or damaged fragments of these blobs and widen narrow stripes.

        Returns how many of them still could not survive the loss of any minority.
        """

    def caretaker(self, folder: str, judge: Judge) -> Callable[[], Awaitable[None]]:
        """A step for the folder's owner to repeat, which deletes garbage and mends the rest."""

        async def look_at_everything() -> None:
            live, garbage = await judge(sorted(await self.names(folder)))
            if garbage:
                await self.delete(garbage)
            await self.mend(folder, live)

        return look_at_everything

    async def audit(self, name: str) -> int:
        """Read every fragment, and count those that answering nodes have lost or damaged.

        Damaged ones are removed, for `mend` to rebuild. Raises as `read` does if too few are left.
        """
