"""Carrying a user's settings for a room over to the room that replaces it.

Anyone can name a predecessor, so nothing is copied until the old room's tombstone agrees.
"""

from cairn.accounts.account_data import GLOBAL, TAGS, read_account_data, write_account_data
from cairn.accounts.memberships import membership_in
from cairn.cluster.outbox import post
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol import names
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical
from cairn.protocol.identifiers import is_room_id
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.views.default_rules import PUSH_RULES

DIRECT = "m.direct"
TOMBSTONE_KEY = ("m.room.tombstone", "")

CONFIRMED = Records(1200, "confirmed successors", bool, Retention(Keep.FLOOR, "One row a room."))
EARLY_JOINS = Records(
    1201, "joins before a tombstone", bool, Retention(Keep.FLOOR, "One row a local user and room.")
)


def predecessor(room: Room) -> str | None:
    create = room.state_event(names.CREATE_KEY)
    link = None if create is None else create.content.get("predecessor")
    room_id = link.get("room_id") if isinstance(link, dict) else None
    return room_id if is_room_id(room_id) else None


def successor(room: Room) -> str | None:
    tombstone = room.state_event(TOMBSTONE_KEY)
    named = None if tombstone is None else tombstone.content.get("replacement_room")
    return named if is_room_id(named) and named != room.room_id else None


def on_first_join(room: Room, user_id: str) -> None:
    shard, new = room.shard, room.room_id
    if (old := predecessor(room)) is None:
        return
    if CONFIRMED.get(shard, new):
        post(shard, carry_over, user_id, old, new)
    else:
        EARLY_JOINS.put(shard, new, user_id, value=True)
        post(shard, ask_predecessor, old)


def vouch_for_successor(room: Room) -> None:
    if new := successor(room):
        post(room.shard, confirm_successor, new, room.room_id)


@operation("rooms.ask_predecessor", is_postable=True)
def ask_predecessor(shard: Shard, old: str) -> None:
    if (room := open_room(shard, old)) and (new := successor(room)):
        post(shard, confirm_successor, new, old)


@operation("rooms.confirm_successor", is_postable=True)
def confirm_successor(shard: Shard, new: str, old: str) -> None:
    if (room := open_room(shard, new)) is None or predecessor(room) != old:
        return
    CONFIRMED.put(shard, new, value=True)
    for key, _ in EARLY_JOINS.under(shard, new):
        [user_id] = parts_of(key, str)
        EARLY_JOINS.delete(shard, new, user_id)
        post(shard, carry_over, user_id, old, new)
        shard.pause()


@operation("rooms.client.successors.carry_over", is_postable=True)
def carry_over(shard: Shard, user_id: str, old: str, new: str) -> None:
    """Copy tags, the room's push rules and its place in `m.direct`. Harmless to repeat."""
    if membership_in(shard, user_id, old) is None:
        return
    tags = read_account_data(shard, user_id, old, TAGS)
    if tags and read_account_data(shard, user_id, new, TAGS) is None:
        write_account_data(shard, user_id, new, TAGS, tags)
    for kind, extend in ((DIRECT, _extend_direct), (PUSH_RULES, _extend_rules)):
        stored = read_account_data(shard, user_id, GLOBAL, kind)
        if stored and (content := extend(decode_object(stored), old, new)) != decode_object(stored):
            write_account_data(shard, user_id, GLOBAL, kind, encode_canonical(content))


def _extend_direct(content: JsonObject, old: str, new: str) -> JsonObject:
    for rooms in content.values():
        if isinstance(rooms, list) and old in rooms and new not in rooms:
            rooms.append(new)
    return content


def _extend_rules(content: JsonObject, old: str, new: str) -> JsonObject:
    """A copy follows its original, unless the user has a rule for just the same events."""
    for kind, rules in content["global"].items():
        taken = {rule["rule_id"] for rule in rules}
        covered = {encode_canonical(rule["conditions"]) for rule in rules if "conditions" in rule}
        extended = content["global"][kind] = []
        for rule in rules:
            extended.append(rule)
            copy = _for_successor(rule, old, new)
            is_new = copy["rule_id"] not in taken
            if is_new and encode_canonical(copy.get("conditions")) not in covered:
                extended.append(copy)
    return content


def _for_successor(rule: JsonObject, old: str, new: str) -> JsonObject:
    """The rule itself, if it does not pick out the old room."""
    name, conditions = rule["rule_id"], rule.get("conditions")
    if conditions is None:
        return rule | {"rule_id": new} if name == old and "pattern" not in rule else rule
    moved = [
        each | {field: new for field in ("pattern", "value") if each.get(field) == old}
        if each.get("key") == "room_id"
        else each
        for each in conditions
    ]
    if moved == conditions:
        return rule
    # A rule's ID is a part of a path, so it may have no slash.
    renamed = name.replace(old, new) if old in name else f"{name}-{new.replace('/', '_')}"
    return rule | {"rule_id": renamed, "conditions": moved}
