"""What a fragment is, and what a node that stores fragments offers."""

import re
from collections.abc import Sequence
from typing import Protocol

import msgspec
from xxhash import xxh3_64_intdigest

NAME_PART = re.compile(r"[A-Za-z0-9-]{1,160}")


class Stripe(msgspec.Struct, array_like=True, frozen=True, order=True):
    """One encoding of a blob, from any `needed` fragments of which the blob can be rebuilt.

    Stripes of a blob are ordered, and one is removed only when a greater one is safe. So two
    menders can never each remove the stripe that the other relies on.
    """

    generation: int
    needed: int
    size: int
    checksum: int

    @property
    def fragment_bytes(self) -> int:
        return -(-self.size // self.needed)


class Fragment(msgspec.Struct, array_like=True, frozen=True):
    """Below `stripe.needed`, the index is that of a consecutive slice of the blob; then parity."""

    stripe: Stripe
    index: int


Fingerprint = tuple[int, int]
"""The size and the checksum of a whole blob."""


def fingerprint_of(data: bytes) -> Fingerprint:
    return len(data), xxh3_64_intdigest(data)


Holdings = dict[str, list[Fragment]]
"""The fragments of one blob on each node that answered."""


Bookmark = tuple[int, int]
"""A node's loss mark, and how many fragments it had stored in a folder since it started."""


class FragmentStore(Protocol):
    """One node's fragments. Every method raises `Unavailable` if it cannot do as asked."""

    async def store(self, name: str, fragment: Fragment, payload: bytes) -> Fragment:
        """Durably hold one fragment of the stripe, and say which: the first to arrive stays."""

    async def fetch(self, name: str, fragment: Fragment, start: int, end: int) -> bytes | None:
        """A checked range of a fragment, or None if the fragment is gone or damaged."""

    async def describe(self, names: Sequence[str]) -> list[list[Fragment]]:
        """The fragments held of each blob."""

    async def remove(self, names: Sequence[str], below: Stripe | None) -> None:
        """Remove the blobs' fragments: all of them, or those of lesser stripes."""

    async def names(self, folder: str, after: str, most: int) -> list[str]:
        """The next names in `listing_order`. An empty `after` starts at the first."""

    async def arrivals(
        self, folder: str, since: Bookmark | None
    ) -> tuple[Bookmark, list[str] | None]:
        """The blobs that have gained a fragment since. None if anything may have changed."""

    async def check_writable(self) -> None:
        """Succeed only if a `store` is likely to."""

    async def loss_mark(self) -> int:
        """A number that changes whenever the node may have lost a fragment."""


def listing_order(name: str) -> str:
    """That of the files, in which a dot ends the name."""
    return name + "."


def checked_part(part: str) -> str:
    if not NAME_PART.fullmatch(part):
        raise ValueError(f"{part!r} cannot be part of a blob's name")
    return part


def split_name(name: str) -> tuple[str, str]:
    folder, _, leaf = name.partition("/")
    return checked_part(folder), checked_part(leaf)
