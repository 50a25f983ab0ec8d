"""The classes into which the disk budget is divided. Every table and blob belongs to one.

A class with a share has it set aside whether or not it is used, and is refused beyond it. So
nothing in such a class can cost history, which shares what is left with the floor.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Annotated, ClassVar

from msgspec import Meta
from msgspec.structs import astuple

from cairn.cluster.settings import Section, Settings

Fraction = Annotated[float, Meta(ge=0, le=0.6)]
MOST_IN_SHARES = 0.85

ROW_COST = 4
"""Bytes on disk for one in a table: the owner's, the standby's, and a snapshot with its parity."""
DAY_MS = 86_400_000

CLASSES: dict[str, "BudgetClass"] = {}


class ShareSettings(Section, frozen=True):
    table: ClassVar[str] = "shares"

    uploads: Fraction = 0.2
    """The part of the space for data that is set aside for members' uploads."""
    inbox: Fraction = 0.03
    """For events from a room's servers that wait for their parents or keys."""
    outbound: Fraction = 0.03
    """For events that other servers have not taken yet."""
    to_device: Fraction = 0.02
    """For to-device messages from members, and from servers that share a room with them."""
    invites: Fraction = 0.005
    """For invites to rooms that we are not in, from servers that share some other room."""
    strangers: Fraction = 0.01
    """For all that is sent by servers with no standing here: invites, messages and events."""

    def __post_init__(self) -> None:
        if not self.to_device:
            raise ValueError(
                "shares.to_device cannot be 0, as no encrypted room could get its keys. "
                "Remove the setting, or raise it"
            )
        if (total := sum(astuple(self))) > MOST_IN_SHARES:
            raise ValueError(
                f"The shares add up to {total:g}, which leaves too little for messages. "
                f"The most is {MOST_IN_SHARES}"
            )


@dataclass(frozen=True, eq=False, slots=True)
class BudgetClass:
    name: str
    """Stored, and shown to operators."""
    share: Callable[[Settings], float] | None = None
    """Of the space for data. None if it has no share, and nothing is reserved against it."""
    owner_share: float = 1.0
    """The most of the class that one owner may hold on a shard."""
    guaranteed: float = 0.5
    """The part that is divided evenly among the shards. The rest is lent to those that need it."""
    lifetime_ms: int | None = None
    """What is older than this is deleted if the class is crowded."""
    is_in_vault: bool = False
    """Its bytes are blobs, which cost only their parity."""

    def __post_init__(self) -> None:
        CLASSES[self.name] = self


HISTORY = BudgetClass("history")
"""Messages and their indexes. The governor cuts the oldest when the lasting data needs space."""
FLOOR = BudgetClass("floor")
"""What must be kept. Its growth costs history, and is refused when there is none left to cut."""
WORKING = BudgetClass("working")
"""Rows that last minutes or have a fixed count. They lie in the margin, and cost no history."""
BRIDGES = BudgetClass("bridges")
"""What waits for bridges. It bounds itself, and lies in what the others leave, or in the margin."""

UPLOADS = BudgetClass(
    "uploads",
    lambda s: s.of(ShareSettings).uploads,
    owner_share=0.5,
    guaranteed=0.0,
    is_in_vault=True,
)
"""Owned by the uploader."""
INBOX = BudgetClass("inbox", lambda s: s.of(ShareSettings).inbox, owner_share=0.75)
"""Owned by the origin."""
OUTBOUND = BudgetClass("outbound", lambda s: s.of(ShareSettings).outbound)
"""Owned by the destination, or by `EVERYONE` where destinations share a row."""
TO_DEVICE = BudgetClass("to-device", lambda s: s.of(ShareSettings).to_device)
"""Owned by the sender: a local user, or a server."""
INVITES = BudgetClass(
    "invites", lambda s: s.of(ShareSettings).invites, owner_share=0.25, lifetime_ms=365 * DAY_MS
)
"""Owned by the origin."""
STRANGERS = BudgetClass(
    "strangers", lambda s: s.of(ShareSettings).strangers, owner_share=0.25, lifetime_ms=30 * DAY_MS
)
"""Owned by the origin."""
SCRATCH = BudgetClass("scratch", lambda _: 0.04, is_in_vault=True)
"""A new snapshot, until the old one is deleted."""

EVERYONE = "*"


def shared_classes() -> list[BudgetClass]:
    return [each for each in CLASSES.values() if each.share is not None]
