"""Checking a room's stored bytes against each other. Each check yields what is wrong, in words."""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import suppress

from cairn.protocol.auth import check_against_auth_events
from cairn.protocol.events import Event, compute_event_id, load_event
from cairn.protocol.names import MEMBER
from cairn.protocol.versions import EventIds
from cairn.rooms.compaction import folds
from cairn.rooms.compaction.digest import digest_of
from cairn.rooms.model import END
from cairn.rooms.room import Room
from cairn.rooms.store import checkpoints
from cairn.rooms.store.event_store import MissingEventError
from cairn.rooms.store.timeline import MAX_PAGE
from cairn.rooms.unverified.blank_copies import is_blank


def problems(room: Room, every_digest: bool) -> Iterator[str]:
    checks: list[Callable[[Room], Iterator[str]]] = [
        lambda room: _checkpoints(room, every_digest),
        _head,
        _auth_graph,
        _extremities,
        _members,
        _timeline,
    ]
    for check in checks:
        try:
            yield from check(room)
        except MissingEventError as error:
            yield str(error)


def _head(room: Room) -> Iterator[str]:
    with room.writing():
        is_behind = bool(room.order.rows(room.end, END, 1, backwards=False))
    if is_behind:
        yield "The timeline has events that the room's head does not count"


def _checkpoints(room: Room, every_digest: bool) -> Iterator[str]:
    last, count = None, 0
    for count, checkpoint in enumerate(checkpoints.chain(room), 1):
        if not checkpoints.follows(checkpoint, last):
            yield f"Checkpoint {checkpoint.number} does not follow the one before"
        last = checkpoint
        claimed = checkpoint.state_digest, checkpoint.state_events
        is_due = every_digest or count == room.head.checkpoints
        if is_due and digest_of(room, checkpoint.state) != claimed:
            yield f"The stored state does not give the digest in checkpoint {checkpoint.number}"
    if count != room.head.checkpoints:
        yield f"The room has {count} of its {room.head.checkpoints} checkpoints"


def _auth_graph(room: Room) -> Iterator[str]:
    """Every state event is stored whole, and so is everything that it cites."""
    for number, node in room.graph.nodes(0):
        room.shard.pause()
        event = _stored_event(room, number)
        if room.events.require(event.event_id) != number or event.key != node.key:
            yield f"State event {number} is not what its anchor and the auth graph say"
        elif set(map(room.events.require, event.auth_events)) != set(node.auth):
            yield f"The auth graph has the wrong links for {event.event_id}"
        elif room.version.event_ids is EventIds.CHOSEN and _was_never_allowed(room, event):
            yield (
                f"{event.event_id} was accepted under a reused ID, though {event.sender} had no "
                "right to send it. Check the room's state, or move its members to a new room"
            )


def _was_never_allowed(room: Room, event: Event) -> bool:
    """It cannot be told once a redaction has taken what the rules read."""
    cited = {each: room.event(room.events.require(each)) for each in event.auth_events}
    if check_against_auth_events(event, room.version, cited.__getitem__, lambda _: False) is None:
        return False
    return not any(is_blank(each, room.version) for each in (event, *cited.values()))


def _extremities(room: Room) -> Iterator[str]:
    with room.writing():
        is_folded = folds.is_folded(room)
    if is_folded:
        yield "Its forks' states were merged inexactly. They mend as its members send events"


def _members(room: Room) -> Iterator[str]:
    with room.writing():
        state, claimed = room.current, +Counter(room.head.member_counts)
        servers = Counter(room.joined_servers)
    counts: Counter[str | None] = Counter()
    joined: Counter[str] = Counter()
    for key, number in room.state_items(state):
        room.shard.pause()
        if (node := room.graph.node(number)).key != key:
            yield f"The current state has an event of another kind under {key}"
        elif key[0] == MEMBER:
            counts[node.membership] += 1
            joined[key[1].partition(":")[2]] += node.membership == "join"
    if dict(counts) != dict(claimed) or joined != servers:
        yield "The counts of members or servers do not match the current state"


def _timeline(room: Room) -> Iterator[str]:
    start = room.cut
    while rows := room.order.rows(start, END, MAX_PAGE, backwards=False):
        for cursor, number in rows:
            if number and not room.order.is_behind_cut(cursor):
                event = _stored_event(room, number)
                if room.events.require(event.event_id) != number:
                    yield f"The anchor of {event.event_id} leads to another event"
            room.shard.pause()
        start = rows[-1][0] + b"\0"


def _stored_event(room: Room, number: int) -> Event:
    event_id, json = room.events.read(number)
    with suppress(KeyError):
        if event_id in ("", computed := compute_event_id(json, room.version)):
            return load_event(json, computed, room.version)
    raise MissingEventError(f"The body of {event_id} does not give that ID in the room's version")
