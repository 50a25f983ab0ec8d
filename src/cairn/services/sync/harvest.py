"""What a reader of rooms is to read, and what it brings back."""

from collections.abc import Callable
from dataclasses import dataclass, field

from cairn.accounts.memberships import Membership
from cairn.rooms.sync.catch_up import Answer
from cairn.rooms.views.news import News, View
from cairn.services.sync.excerpts import Excerpt
from cairn.services.sync.tail import Tail


@dataclass(frozen=True, slots=True)
class Scope:
    """Which rooms a device reads, and how."""

    view_of: Callable[[str], View]
    include_leave: bool = False


@dataclass(slots=True)
class Harvest:
    """What one reply says about rooms."""

    joined: list[Excerpt] = field(default_factory=list)
    left: list[News] = field(default_factory=list)
    outside: dict[str, Membership] = field(default_factory=dict)
    """Invites, knocks, and departures from rooms that this server is not in.

    A room is in `left` too, if an invite or knock follows a departure that had not been sent."""
    asked: list[str] = field(default_factory=list)
    """Joined rooms whose shard has answered. One that is out of view has news only in its tail."""
    recounted: set[str] = field(default_factory=set)
    rolled_back: tuple[int, ...] = ()
    """Shards in which the token's position was from a lost future."""


@dataclass(slots=True)
class Fetched:
    """One shard's part of a harvest."""

    answer: Answer
    outside: dict[str, Membership]
    tails: list[Tail]
    whole: set[str]
    memberships: int
    """The reader's position when the question was put."""
    continued: set[str] = field(default_factory=set)
    """Rooms whose cursors in `Token.unlisted` the answer replaces."""
    is_in_tails: bool = False
    """The answer has only unread counts."""
    gaps: list[str] = field(default_factory=list)
    """Joined rooms that have just become unreadable."""
    redactions: int = 0
    """The tails' count of them when the question was put."""
