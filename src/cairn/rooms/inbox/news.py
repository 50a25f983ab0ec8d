"""What an inbox has to tell `fetch_requests`."""

from dataclasses import dataclass, field

from cairn.rooms.inbox.backlog import Hole


@dataclass(slots=True)
class News:
    """What has happened since it last looked. Pairs are a room and an origin."""

    due: dict[Hole, None] = field(default_factory=dict)
    heard: set[tuple[str, str]] = field(default_factory=set)
    """The origin is alive, and has events waiting."""
    unverified: set[tuple[str, str]] = field(default_factory=set)
    unsorted: set[str] = field(default_factory=set)
    """Rooms whose trays may have events that their backlogs lack."""
    stuck: set[str] = field(default_factory=set)
    """Rooms in which new events may be waiting behind a dead end."""
    doubted: set[str] = field(default_factory=set)
    """Rooms with a merge whose state is in doubt."""
