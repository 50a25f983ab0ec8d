"""Events that look like the real thing but for a few values of the wrong kind."""

import copy

ODD_VALUES = [
    None, True, False, 0, -1, 2**53 - 1, "", " ", "7", "*", "(", "\0", "@", "$", "!:", "é" * 300,
    "mxc://", [], [None], [[]], [{}], [1, "a"], {}, {"": None}, {"room": "mods"}, {"a": {"b": []}},
]  # fmt: skip
ODD_IN_OLD_ROOMS = [1.5, 2**64 - 1, -(2**63)]
"""Room versions before 6 allow any number."""


def usual_events(room_id, sender, reader, target_id):
    """A type, state key and content for everything that some reader looks inside."""
    via = {"via": [sender.partition(":")[2]]}
    said = {"msgtype": "m.text", "body": "Hello", "url": "mxc://a/b"}
    mentions = {"m.mentions": {"room": True, "user_ids": [reader]}}
    profile = {"displayname": "Owner", "avatar_url": "mxc://a/b", "is_direct": True, "reason": "r"}
    allow = [{"type": "m.room_membership", "room_id": room_id}]
    topic = {"topic": "Topic", "m.topic": {"m.text": [{"body": "Topic", "mimetype": "text/plain"}]}}

    def related(kind, **more):
        return {"m.relates_to": {"rel_type": kind, "event_id": target_id, **more}}

    state = {
        "m.room.name": {"name": "Name"},
        "m.room.topic": topic | mentions,
        "m.room.avatar": {"url": "mxc://a/b", "info": {"w": 1}},
        "m.room.canonical_alias": {"alias": "#a:b", "alt_aliases": ["#c:d"]},
        "m.room.encryption": {"algorithm": "m.megolm.v1.aes-sha2"},
        "m.room.guest_access": {"guest_access": "can_join"},
        "m.room.history_visibility": {"history_visibility": "world_readable"},
        "m.room.join_rules": {"join_rule": "restricted", "allow": allow},
        "m.room.pinned_events": {"pinned": [target_id]},
        "m.room.tombstone": {"body": "Gone", "replacement_room": room_id},
        "m.room.retention": {"max_lifetime": 10**12},
    }
    return [
        *((kind, "", content) for kind, content in state.items()),
        ("m.room.member", sender, profile | mentions),
        ("m.room.power_levels", "", {"notifications": {"room": 0}, "kick": 50, "redact": 50}),
        ("m.room.server_acl", "", {"deny": ["evil.test"]}),
        ("m.room.third_party_invite", "token", {"display_name": "a", "public_keys": [{}]}),
        ("m.space.child", room_id, via | {"order": "a", "suggested": True}),
        ("m.space.parent", room_id, via | {"canonical": True}),
        ("m.room.redaction", None, {"redacts": target_id, "reason": "r"}),
        ("m.room.message", None, said | mentions),
        ("m.room.message", None, said | related("m.thread", **{"m.in_reply_to": {}}) | mentions),
        ("m.room.message", None, said | related("m.replace") | {"m.new_content": said}),
        ("m.room.encrypted", None, {"ciphertext": "abc"} | related("m.reference")),
        ("m.reaction", None, related("m.annotation", key="x")),
    ]


def mutated(content, chance, values):
    """A copy in which up to two values, at any depth, are replaced or removed."""
    content = copy.deepcopy(content)
    for _ in range(chance.randint(0, 2)):
        if places := list(_places(content)):
            holder, key = chance.choice(places)
            if chance.random() < 0.1:
                del holder[key]
            else:
                holder[key] = copy.deepcopy(chance.choice(values))
    return content


def _places(value):
    for key, child in value.items() if isinstance(value, dict) else enumerate(value):
        yield value, key
        if isinstance(child, dict | list):
            yield from _places(child)
