"""The predefined push rules: https://spec.matrix.org/latest/client-server-api/#predefined-rules"""

from cairn.protocol import names
from cairn.protocol.canonical import JsonObject

KINDS = ("override", "content", "room", "sender", "underride")
MASTER = ".m.rule.master"
PUSH_RULES = "m.push_rules"

RuleSet = dict[str, list[JsonObject]]

_SOUND = {"set_tweak": "sound", "value": "default"}
_HIGHLIGHT = {"set_tweak": "highlight"}
_ONE_TO_ONE = {"kind": "room_member_count", "is": "2"}


def default_rules(user_id: str) -> RuleSet:
    return {
        "override": _overrides(user_id),
        "content": [],
        "room": [],
        "sender": [],
        "underride": _underrides(),
    }


def _overrides(user_id: str) -> list[JsonObject]:
    is_member, is_setting = _match("type", names.MEMBER), _match("state_key", "")
    invites = [is_member, _match("content.membership", "invite"), _match("state_key", user_id)]
    mentions = _property("contains", r"content.m\.mentions.user_ids", user_id)
    calls_room = _property("is", r"content.m\.mentions.room", True)
    may_call_room = {"kind": "sender_notification_permission", "key": "room"}
    return [
        _rule("master", []) | {"enabled": False},
        _rule("suppress_notices", [_match("content.msgtype", "m.notice")]),
        _rule("invite_for_me", invites, "notify", _SOUND),
        _rule("member_event", [is_member]),
        _rule("is_user_mention", [mentions], "notify", _SOUND, _HIGHLIGHT),
        _rule("is_room_mention", [calls_room, may_call_room], "notify", _HIGHLIGHT),
        _rule("tombstone", [_match("type", "m.room.tombstone"), is_setting], "notify", _HIGHLIGHT),
        _rule("reaction", [_match("type", "m.reaction")]),
        _rule("room.server_acl", [_match("type", names.SERVER_ACL), is_setting]),
        _rule("suppress_edits", [_property("is", r"content.m\.relates_to.rel_type", "m.replace")]),
    ]


def _underrides() -> list[JsonObject]:
    is_message, is_encrypted = _match("type", "m.room.message"), _match("type", "m.room.encrypted")
    return [
        _rule("call", [_match("type", "m.call.invite")], "notify", _SOUND | {"value": "ring"}),
        _rule("encrypted_room_one_to_one", [_ONE_TO_ONE, is_encrypted], "notify", _SOUND),
        _rule("room_one_to_one", [_ONE_TO_ONE, is_message], "notify", _SOUND),
        _rule("message", [is_message], "notify"),
        _rule("encrypted", [is_encrypted], "notify"),
    ]


def _rule(name: str, conditions: list[JsonObject], *actions: str | JsonObject) -> JsonObject:
    return {
        "rule_id": f".m.rule.{name}",
        "default": True,
        "enabled": True,
        "conditions": conditions,
        "actions": list(actions),
    }


def _match(key: str, pattern: str) -> JsonObject:
    return {"kind": "event_match", "key": key, "pattern": pattern}


def _property(test: str, key: str, value: object) -> JsonObject:
    return {"kind": f"event_property_{test}", "key": key, "value": value}
