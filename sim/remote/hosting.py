"""Rooms that a scripted server founds, and the handshake by which another server joins them."""

import time
from collections.abc import Callable, Container
from typing import TypeVar

from sim.matrix.events import CREATE, JOIN_RULES, MEMBER, POWER_LEVELS, Event, server_of
from sim.matrix.signing import Json, Signer
from sim.remote.room import MAX_PARENTS, Room

_Room = TypeVar("_Room", bound=Room)


def found(
    kind: Callable[[str, int], _Room], signer: Signer, creator: str, version: int, levels: Json
) -> _Room:
    """A public room, in which users have these power `levels`. Add it to the `Commons`."""
    began = time.time_ns()
    fields = {
        "type": CREATE[0],
        "state_key": "",
        "sender": creator,
        "content": {"room_version": str(version), "creator": creator, "began": str(began)},
        "prev_events": [],
        "auth_events": [],
        "depth": 1,
        "origin_server_ts": began // 1_000_000,
    }
    if version < 12:
        fields["room_id"] = f"!{began}:{signer.server_name}"
        levels = levels | {creator: 100}
    create = Event.sign(fields, version, signer)
    room = kind(str(fields.get("room_id", f"!{create.id[1:]}")), version)
    room.publish(create)
    room.add(signer, creator, MEMBER, {"membership": "join"}, creator)
    room.add(signer, creator, POWER_LEVELS[0], {"users": levels}, "")
    room.add(signer, creator, JOIN_RULES[0], {"join_rule": "public"}, "")
    return room


def offer_join(room: Room, user: str) -> Json:
    content, parents = {"membership": "join"}, list(room.tips.values())[:MAX_PARENTS]
    event = {
        "type": MEMBER,
        "room_id": room.id,
        "sender": user,
        "state_key": user,
        "content": content,
        "prev_events": [parent.id for parent in parents],
        "auth_events": [each.id for each in room.auth_events(user, MEMBER, content, user)],
        "depth": 1 + max(parent.depth for parent in parents),
        "origin": server_of(user),
        "origin_server_ts": time.time_ns() // 1_000_000,
    }
    return {"room_version": str(room.version), "event": event}


def accept_join(room: Room, pdu: Json, lacks: Container[str] = ()) -> Json:
    join = Event.parse(pdu, room.version)
    if join.id not in room.events:
        room.publish(join)
    state = room.state_before(join.id).values()
    chain = room.auth_chain([*state, join])
    return {
        "state": [event.fragment for event in state if event.id not in lacks],
        "auth_chain": [event.fragment for event in chain if event.id not in lacks],
    }
