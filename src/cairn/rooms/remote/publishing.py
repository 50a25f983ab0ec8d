"""Putting a room's events into the outbound log, in the step that stores them."""

from collections import defaultdict
from collections.abc import Iterator

from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_server_name, server_of
from cairn.rooms.compaction import pins
from cairn.rooms.compaction.descent import Descents
from cairn.rooms.model import Entry, StateChange
from cairn.rooms.remote.intents import is_being_joined_by
from cairn.rooms.remote.outbound_log import OutboundLog, Pdu, ServerChange
from cairn.rooms.room import Room
from cairn.rooms.write.observers import on_event, on_state_change


def publish(room: Room, entry: Entry, skip: str = "") -> None:
    """Send an event to the room's servers, and to one that the event has just put out."""
    also = _removed_server(room, entry)
    pdu = Pdu(entry.event, room.version.identifier, "" if also == skip else also, skip)
    room.shard.local(OutboundLog).append(pdu)


@on_event
def _publish_own_event(room: Room, entry: Entry) -> None:
    if server_of(entry.event.sender) == room.shard.server_name and not _is_relayed(
        room, entry.event
    ):
        publish(room, entry)


@on_state_change
def _track_servers(room: Room, changes: list[StateChange]) -> None:
    gained: defaultdict[str, int] = defaultdict(int)
    for change in changes:
        if step := (change.new_membership == "join") - (change.old_membership == "join"):
            gained[server_of(change.key[1])] += step
    for server, step in gained.items():
        count = room.joined_servers.get(server, 0)
        if (count > 0) != (count - step > 0) and server != room.shard.server_name:
            room.shard.local(OutboundLog).server_changed(
                ServerChange(room.room_id, server, count > 0)
            )


def _parents_owed(room: Room, cut: int) -> Iterator[int]:
    """A peer has our own events from the log, in order. Those of others it may have to fetch.

    It asks for them by naming their child, which must therefore stay too.
    """
    descents = Descents(room)
    for event, late in room.shard.local(OutboundLog).events_overdue(room.room_id):
        child = room.events.find(event.event_id)
        if child and (descent := descents.of(child.number, event)):
            for number in descent.parents:
                parent = descents.of(number) if number <= cut else None
                if parent and parent.server != room.shard.server_name and late != {parent.server}:
                    yield number
                    yield child.number
        room.shard.pause()


pins.OWED.append(_parents_owed)


def _is_relayed(room: Room, event: Event) -> bool:
    """The server that takes our join sends it to the others."""
    return event.membership == "join" and is_being_joined_by(room.shard, event)


def _removed_server(room: Room, entry: Entry) -> str:
    event = entry.event
    if event.membership not in ("leave", "ban") or event.state_key is None:
        return ""
    server = server_of(event.state_key)
    if server == room.shard.server_name or not is_server_name(server):
        return ""
    was = room.membership(event.state_key, entry.state_before)
    return server if was in ("join", "invite", "knock") else ""
