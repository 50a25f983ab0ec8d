"""Carrying a user's settings for a room over to the room that replaces it."""

from cairn.accounts.account_data import GLOBAL, TAGS, read_account_data, write_account_data
from cairn.accounts.memberships import membership_in
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical
from cairn.protocol.identifiers import is_room_id
from cairn.rooms.client.default_rules import PUSH_RULES
from cairn.rooms.room import Room

DIRECT = "m.direct"


def predecessor(room: Room) -> str | None:
    create = room.state_event(names.CREATE_KEY)
    link = None if create is None else create.content.get("predecessor")
    room_id = link.get("room_id") if isinstance(link, dict) else None
    return room_id if is_room_id(room_id) else None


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
        if stored and old.encode() in stored and new.encode() not in stored:
            extend(content := decode_object(stored), old, new)
            write_account_data(shard, user_id, GLOBAL, kind, encode_canonical(content))


def _extend_direct(content: JsonObject, old: str, new: str) -> None:
    for rooms in content.values():
        if isinstance(rooms, list) and old in rooms:
            rooms.append(new)


def _extend_rules(content: JsonObject, old: str, new: str) -> None:
    """Clients name a rule for one room after that room."""
    for rules in content["global"].values():
        for index, rule in enumerate(rules):
            if rule["rule_id"] == old:
                copy = rule | {"rule_id": new}
                if "conditions" in rule:
                    copy["conditions"] = [
                        condition | {"pattern": new}
                        if condition.get("pattern") == old
                        else condition
                        for condition in rule["conditions"]
                    ]
                rules.insert(index + 1, copy)
                break
