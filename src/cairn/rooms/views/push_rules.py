"""Running push rules: https://spec.matrix.org/latest/client-server-api/#push-rules"""

import operator
import re
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from msgspec import json

from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.globs import Glob, Text
from cairn.rooms.views.default_rules import KINDS, RuleSet, default_rules
from cairn.runtime.cache import cached
from cairn.runtime.memory import MIB, MemoryClass

SILENT, NOTIFY, HIGHLIGHT = 0, 1, 2
Actions = list[str | JsonObject]

MAX_SEARCH_CHARACTERS = 8000
"""In all of an account's patterns that search a text, which bounds the work for one event.

A larger set from before this limit may search as much for each event, and a pattern whose plain
part is not in the text costs next to nothing."""
LIST_SEARCH_CHARACTERS = 100
"""What looking through a list counts as."""

_PERSONAL = (".m.rule.invite_for_me", ".m.rule.is_user_mention")
_FOR_ALL = (".m.rule.is_room_mention", ".m.rule.tombstone")
_AHEAD_OF_MENTIONS = {".m.rule.suppress_notices", ".m.rule.member_event"}
"""An event is stored as a mention of everyone if it matches none of these, and one `_FOR_ALL`."""
_ABSENT = object()
_PATH_PART = re.compile(r"(?:\\[.\\]|[^.])+")
_MEMBER_COUNT = re.compile(r"(==|<=|>=|<|>|)([0-9]{1,18})")
_COMPARISONS = {"<": operator.lt, ">": operator.gt, "<=": operator.le, ">=": operator.ge}


@dataclass(slots=True)
class Occasion:
    """An event, and what rules can ask about its room."""

    event: JsonObject
    member_count: int
    may_call_room: bool
    texts: dict[str, Text] = field(default_factory=dict)
    left: int = 0
    """Characters that the user's own rules may still search for."""

    def affords(self, cost: int) -> bool:
        if cost > self.left:
            return False
        self.left -= cost
        return True

    def matches(self, glob: Glob, value: object, cost: int) -> bool:
        if not isinstance(value, str):
            return False
        if (text := self.texts.get(value)) is None:
            text = self.texts[value] = Text(value)
        if cost and not (self.affords(1) and glob.may_match(text) and self.affords(cost - 1)):
            return False
        return glob.matches(text)


Condition = Callable[[Occasion], bool]


class Rules:
    def __init__(self, rules: RuleSet) -> None:
        self._rules = [
            (_compile_all(kind, rule), rule["actions"], _room_of(kind, rule))
            for kind in KINDS
            for rule in rules[kind]
            if rule["enabled"]
        ]
        self._impersonal = [
            (kind, rule, _room_of(kind, rule))
            for kind in KINDS
            for rule in rules[kind]
            if rule["enabled"] and not (rule["default"] and rule["rule_id"] in _PERSONAL)
        ]
        tests = (
            _MEMBER_COUNT.fullmatch(str(condition.get("is")))
            for kind, rule, _ in self._impersonal
            for condition in _conditions(kind, rule)
        )
        self.largest_size_named = max((int(test[2]) for test in tests if test), default=0)
        changed = [(kind, rule) for kind in KINDS for rule in rules[kind] if _is_changed(rule)]
        self._changed_rooms = {_room_of(kind, rule) for kind, rule in changed}

    def is_stock_in(self, room_id: str) -> bool:
        """Whether they count this room's events exactly as the predefined rules do."""
        return None not in self._changed_rooms and room_id not in self._changed_rooms

    def for_anyone_in(self, room_id: str, member_count: int | None) -> bytes:
        """Rules that judge the room's events as these do, unless an event names the user.

        They are empty if nothing but a mention can notify. With no count, they hold at any size.
        """
        rules: RuleSet = {kind: [] for kind in KINDS}
        occasion, may_notify = Occasion({}, member_count or 0, False), False
        passed = set()
        for kind, rule, only_in in self._impersonal:
            if only_in not in (None, room_id):
                continue
            conditions = _conditions(kind, rule)
            by_size = [
                each
                for each in conditions
                if each["kind"] == "room_member_count" and member_count is not None
            ]
            if not all(_compile(each, 0)(occasion) for each in by_size):
                continue
            settled = [*by_size, {"kind": "event_match", "key": "room_id", "pattern": room_id}]
            rest = [each for each in conditions if each not in settled]
            rules["override"].append(rule | {"conditions": rest})
            passed.add(name := rule["default"] and rule["rule_id"])
            is_for_all = name in _FOR_ALL and passed >= _AHEAD_OF_MENTIONS
            may_notify |= loudness_of(rule["actions"]) != SILENT and not is_for_all
            if not rest:
                break
        return json.encode({"global": rules}, order="sorted") if may_notify else b""

    def actions(self, occasion: Occasion) -> Actions:
        room_id, occasion.left = occasion.event["room_id"], MAX_SEARCH_CHARACTERS
        for conditions, actions, only_in in self._rules:
            if only_in in (None, room_id) and all(holds(occasion) for holds in conditions):
                found: Actions = actions
                return found
        return []


def _compiled_bytes(arguments: tuple[str, bytes], _: Rules) -> int:
    """The predefined rules take about 36 KiB."""
    return 36_000 + 16 * len(arguments[1])


@cached(MemoryClass("push rules", 64 * MIB), _compiled_bytes)
def rules_of(user_id: str, stored: bytes) -> Rules:
    """`stored` is the user's `m.push_rules`, or empty if they have changed nothing."""
    return Rules(rule_set(user_id, stored))


def rule_set(user_id: str, stored: bytes | None) -> RuleSet:
    rules: RuleSet = decode_object(stored)["global"] if stored else default_rules(user_id)
    for rule in (rule for kind in ("override", "underride") for rule in rules[kind]):
        if stored and not _are_conditions(rule["conditions"]):
            rule["conditions"] = [{"kind": "malformed"}]  # Synapse stores nearly anything there.
    return rules


def _are_conditions(value: object) -> bool:
    return isinstance(value, list) and all(isinstance(c, dict) and "kind" in c for c in value)


def tweaks_of(actions: Actions) -> JsonObject:
    tweaks = [action for action in actions if isinstance(action, dict)]
    tweaks = [tweak for tweak in tweaks if isinstance(tweak.get("set_tweak"), str)]
    return {tweak["set_tweak"]: tweak.get("value", True) for tweak in tweaks}


def loudness_of(actions: Actions) -> int:
    if "notify" not in actions:
        return SILENT
    return HIGHLIGHT if tweaks_of(actions).get("highlight") is True else NOTIFY


_STOCK = {
    rule["rule_id"]: (rule["enabled"], loudness_of(rule["actions"]))
    for rules in default_rules("").values()
    for rule in rules
}


def search_characters(kind: str, rule: JsonObject) -> int:
    return 0 if rule["default"] else sum(map(_cost_of, _conditions(kind, rule)))


def _cost_of(condition: JsonObject) -> int:
    if (glob := _glob_of(condition)) and glob.is_search:
        return len(condition["pattern"]) or 1
    return LIST_SEARCH_CHARACTERS if condition["kind"] == "event_property_contains" else 0


def _is_changed(rule: JsonObject) -> bool:
    if not rule["default"]:
        return bool(rule["enabled"])
    return _STOCK.get(rule["rule_id"]) != (rule["enabled"], loudness_of(rule["actions"]))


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


def _compile_all(kind: str, rule: JsonObject) -> list[Condition]:
    return [_compile(c, 0 if rule["default"] else _cost_of(c)) for c in _conditions(kind, rule)]


def _compile(condition: JsonObject, cost: int) -> Condition:
    """A condition that is unknown or malformed matches nothing."""
    kind, key = condition["kind"], condition.get("key")
    if kind == "room_member_count" and (test := _MEMBER_COUNT.fullmatch(str(condition.get("is")))):
        compare, count = _COMPARISONS.get(test[1], operator.eq), int(test[2])
        return lambda occasion: compare(occasion.member_count, count)
    if kind == "sender_notification_permission":
        return lambda occasion: key == "room" and occasion.may_call_room
    path = [re.sub(r"\\([.\\])", r"\1", part) for part in _PATH_PART.findall(str(key))]
    if (glob := _glob_of(condition)) is not None:
        return lambda occasion: occasion.matches(glob, _property(occasion.event, path), cost)
    test_value = _test_of(condition)

    def holds(occasion: Occasion) -> bool:
        value = _property(occasion.event, path)
        is_affordable = not isinstance(value, list) or occasion.affords(min(cost, len(value)))
        return is_affordable and test_value(value)

    return holds


def _glob_of(condition: JsonObject) -> Glob | None:
    if condition["kind"] != "event_match" or not isinstance(condition.get("pattern"), str):
        return None
    return Glob(condition["pattern"], by_word=condition.get("key") == "content.body")


def _test_of(condition: JsonObject) -> Callable[[Any], bool]:
    kind, wanted = condition["kind"], condition.get("value", [])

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
