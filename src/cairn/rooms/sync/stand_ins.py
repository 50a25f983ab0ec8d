"""What clients are sent for a state key that resolution has removed.

A sync can only set keys. So it sets this one to a value that means the same as none, with an event
that is in no room's graph.
"""

from hashlib import sha256

import msgspec

from cairn.protocol import names
from cairn.protocol.canonical import JsonObject
from cairn.protocol.names import StateKey
from cairn.protocol.power import creator_of
from cairn.rooms.room import Room
from cairn.rooms.views.rendering import StateEvent

CLEARABLE_KEYS = [
    (f"m.room.{name}", "")
    for name in ("name", "topic", "avatar", "canonical_alias", "pinned_events", "guest_access")
] + [names.SERVER_ACL_KEY, names.JOIN_RULES_KEY, names.HISTORY_VISIBILITY_KEY]
"""Settings that a stand-in is known to clear, so it can be sent on the chance that one was set.
Clients take any tombstone or `m.room.encryption` at its word, even an empty one."""


def stand_in(room: Room, key: StateKey) -> StateEvent:
    kind, state_key = key
    event_id = "$removed-" + sha256(msgspec.json.encode([room.room_id, *key])).hexdigest()[:32]
    # From anyone else, a leave would read as a kick.
    sender = state_key if kind == names.MEMBER else f"@History:{room.shard.server_name}"
    event = {
        "type": kind,
        "state_key": state_key,
        "event_id": event_id,
        "sender": sender,
        "origin_server_ts": room.head.received_s * 1000,
        "content": _same_as_none(room, key),
    }
    return StateEvent(event_id, sender, msgspec.json.encode(event))


def _same_as_none(room: Room, key: StateKey) -> JsonObject:
    if key[0] == names.MEMBER:
        return {"membership": "leave"}
    if key == names.JOIN_RULES_KEY:
        return {"join_rule": "invite"}
    if key == names.HISTORY_VISIBILITY_KEY:
        return {"history_visibility": "shared"}
    if key == names.SERVER_ACL_KEY:
        return {"allow": ["*"]}
    if key == names.POWER_LEVELS_KEY and not room.version.privileged_creators:
        create = room.state_event(names.CREATE_KEY)
        return {"users": {creator_of(create, room.version): 100} if create else {}}
    return {}
