"""Running push rules: https://spec.matrix.org/latest/client-server-api/#push-rules"""

import operator
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from cairn.protocol.canonical import JsonObject, decode_object
from cairn.rooms.client.default_rules import KINDS, RuleSet, default_rules
from cairn.runtime.cache import cached
from cairn.runtime.memory import MIB, MemoryClass

SILENT, NOTIFY, HIGHLIGHT = 0, 1, 2
Actions = list[str | JsonObject]

_ABSENT = object()
_PATH_PART = re.compile(r"(?:\\[.\\]|[^.])+")
_MEMBER_COUNT = re.compile(r"(==|<=|>=|<|>|)([0-9]{1,18})")
_COMPARISONS = {"<": operator.lt, ">": operator.gt, "<=": operator.le, ">=": operator.ge}
_WORD = "(?a:\\w)"


@dataclass(slots=True)
class Occasion:
    """An event, and what rules can ask about its room."""

    event: JsonObject
    member_count: int
    may_call_room: bool


Condition = Callable[[Occasion], bool]


class Rules:
    def __init__(self, rules: RuleSet) -> None:
        self._rules = [
            ([_compile(c) for c in _conditions(kind, rule)], rule["actions"], _room_of(kind, rule))
            for kind in KINDS
            for rule in rules[kind]
            if rule["enabled"]
        ]
        changed = [(kind, rule) for kind in KINDS for rule in rules[kind] if _is_changed(rule)]
        self._changed_rooms = {_room_of(kind, rule) for kind, rule in changed}

    def is_stock_in(self, room_id: str) -> bool:
        """Whether they count this room's events exactly as the predefined rules do."""
        return None not in self._changed_rooms and room_id not in self._changed_rooms

    def actions(self, occasion: Occasion) -> Actions:
        room_id = occasion.event["room_id"]
        for conditions, actions, only_in in self._rules:
            if only_in in (None, room_id) and all(holds(occasion) for holds in conditions):
                found: Actions = actions
                return found
        return []


def _compiled_bytes(arguments: tuple[str, bytes], _: Rules) -> int:
    """The predefined rules take 21 KiB, and each stretch of a pattern is compiled by itself."""
    return 22_000 + 8 * len(arguments[1]) + 400 * arguments[1].count(b"*")


@cached(MemoryClass("push rules", 64 * MIB), _compiled_bytes)
def rules_of(user_id: str, stored: bytes) -> Rules:
    """`stored` is the user's `m.push_rules`, or empty if they have changed nothing."""
    return Rules(rule_set(user_id, stored))


def rule_set(user_id: str, stored: bytes | None) -> RuleSet:
    rules: RuleSet = decode_object(stored)["global"] if stored else default_rules(user_id)
    return rules


def tweaks_of(actions: Actions) -> JsonObject:
    tweaks = [action for action in actions if isinstance(action, dict)]
    return {tweak["set_tweak"]: tweak.get("value", True) for tweak in tweaks}


def level_of(actions: Actions) -> int:
    if "notify" not in actions:
        return SILENT
    return HIGHLIGHT if tweaks_of(actions).get("highlight") is True else NOTIFY


_STOCK = {
    rule["rule_id"]: (rule["enabled"], level_of(rule["actions"]))
    for rules in default_rules("").values()
    for rule in rules
}


def _is_changed(rule: JsonObject) -> bool:
    if not rule["default"]:
        return bool(rule["enabled"])
    return _STOCK.get(rule["rule_id"]) != (rule["enabled"], level_of(rule["actions"]))


def _room_of(kind: str, rule: JsonObject) -> str | None:
    """The one room to which a rule applies, as for a muted room; else None."""
    if kind == "room":
        return str(rule["rule_id"])
    for condition in rule.get("conditions", ()):
        pattern = condition.get("pattern")
        is_by_room = (condition["kind"], condition.get("key")) == ("event_match", "room_id")
        if is_by_room and isinstance(pattern, str) and not {"*", "?"} & set(pattern):
            return pattern
    return None


def _conditions(kind: str, rule: JsonObject) -> list[JsonObject]:
    if kind == "content":
        return [{"kind": "event_match", "key": "content.body", "pattern": rule["pattern"]}]
    if kind == "sender":
        return [{"kind": "event_property_is", "key": "sender", "value": rule["rule_id"]}]
    return [] if kind == "room" else rule["conditions"]


def _compile(condition: JsonObject) -> Condition:
    """A condition that is unknown or malformed matches nothing."""
    kind, key = condition["kind"], condition.get("key")
    if kind == "room_member_count" and (test := _MEMBER_COUNT.fullmatch(str(condition.get("is")))):
        compare, count = _COMPARISONS.get(test[1], operator.eq), int(test[2])
        return lambda occasion: compare(occasion.member_count, count)
    if kind == "sender_notification_permission":
        return lambda occasion: key == "room" and occasion.may_call_room
    path = [re.sub(r"\\([.\\])", r"\1", part) for part in _PATH_PART.findall(str(key))]
    holds = _test_of(condition)
    return lambda occasion: holds(_property(occasion.event, path))


def _test_of(condition: JsonObject) -> Callable[[Any], bool]:
    kind, pattern, wanted = condition["kind"], condition.get("pattern"), condition.get("value", [])
    if kind == "event_match" and isinstance(pattern, str):
        return _glob(pattern, by_word=condition.get("key") == "content.body")

    def is_wanted(value: Any) -> bool:
        return type(value) is type(wanted) and value == wanted

    if kind == "event_property_is" and not isinstance(wanted, dict | list):
        return is_wanted
    if kind == "event_property_contains" and not isinstance(wanted, dict | list):
        return lambda values: isinstance(values, list) and any(map(is_wanted, values))
    return lambda _: False


def _property(value: Any, path: list[str]) -> Any:
    for part in path:
        value = value.get(part, _ABSENT) if isinstance(value, dict) else _ABSENT
    return value


def _glob(pattern: str, *, by_word: bool) -> Callable[[Any], bool]:
    """Each stretch between stars is found in turn, so that no pattern can make it backtrack."""
    pieces = [re.escape(piece).replace(r"\?", ".") for piece in pattern.split("*")]
    pieces[0] = (f"(?<!{_WORD})" if by_word else r"\A") + pieces[0]
    pieces[-1] += f"(?!{_WORD})" if by_word else r"\Z"
    searches = [re.compile(piece, re.IGNORECASE | re.DOTALL).search for piece in pieces]

    def matches(text: Any) -> bool:
        if not isinstance(text, str):
            return False
        start = 0
        for search in searches:
            if (found := search(text, start)) is None:
                return False
            start = found.end()
        return True

    return matches
