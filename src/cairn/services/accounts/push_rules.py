"""Changing a user's push rules, which are kept whole as their `m.push_rules` account data."""

from typing import Annotated

import msgspec

from cairn.accounts.account_data import GLOBAL, read_account_data, write_account_data
from cairn.accounts.imported_limits import limit_for
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol.canonical import JsonObject, decode_object, encode_checked
from cairn.protocol.errors import MatrixError, bad_json, invalid_param, not_found, too_large
from cairn.rooms.views.default_rules import KINDS, MASTER, PUSH_RULES, RuleSet
from cairn.rooms.views.push_rules import (
    MAX_SEARCH_CHARACTERS,
    Actions,
    rule_set,
    search_characters,
)

MAX_RULES = 2000
MAX_KEYWORDS = 200
MAX_RULE_BYTES = 2048


class NewRule(msgspec.Struct):
    actions: Actions
    conditions: Annotated[list[JsonObject], msgspec.Meta(max_length=16)] = []
    pattern: str | None = None


@operation("push.read_rules")
def read_rules(shard: Shard, user_id: str) -> bytes:
    stored = read_account_data(shard, user_id, GLOBAL, PUSH_RULES)
    return stored or default_content(user_id)


def default_content(user_id: str) -> bytes:
    return msgspec.json.encode({"global": rule_set(user_id, None)})


def find_rule(rules: RuleSet, kind: str, rule_id: str) -> JsonObject:
    for rule in rules.get(kind, ()):
        if rule["rule_id"] == rule_id:
            return rule
    raise not_found("There is no such push rule")


def checked_kind(kind: str) -> str:
    if kind not in KINDS:
        raise invalid_param(f"The kind of rule must be one of {', '.join(KINDS)}")
    return kind


def checked_actions(actions: Actions) -> Actions:
    for action in actions:
        is_tweak = isinstance(action, dict) and isinstance(action.get("set_tweak"), str)
        if not is_tweak and action not in ("notify", "dont_notify", "coalesce"):
            raise bad_json("Unknown push rule action")
    return actions


def encode_rule(kind: str, rule_id: str, new: NewRule) -> bytes:
    if rule_id.startswith(".") or not rule_id or {"/", "\\"} & set(rule_id):
        raise invalid_param("A rule ID may not be empty, start with a dot or hold a slash")
    rule: JsonObject = {"rule_id": rule_id, "default": False, "enabled": True}
    rule["actions"] = checked_actions(new.actions)
    if checked_kind(kind) == "content":
        if new.pattern is None:
            raise bad_json("A content rule needs a pattern")
        rule["pattern"] = new.pattern
    elif kind in ("override", "underride"):
        if not all(isinstance(condition.get("kind"), str) for condition in new.conditions):
            raise bad_json("Each condition needs a kind")
        rule["conditions"] = new.conditions
    return encode_part(rule)


def encode_part(fields: JsonObject) -> bytes:
    if len(encoded := encode_checked(fields, strict=True)) > MAX_RULE_BYTES:
        raise too_large(f"A push rule may be at most {MAX_RULE_BYTES} bytes")
    return encoded


@command("push.put_rule")
def put_rule(
    shard: Shard, user_id: str, kind: str, encoded: bytes, before: str | None, after: str | None
) -> None:
    """A new rule goes first among the user's own of its kind. A changed one keeps its place."""
    rules, rule = _load(shard, user_id), decode_object(encoded)
    listed, searched_before = rules[kind], _searched(rules)
    most = limit_for(shard, user_id, "push rules", MAX_RULES, sum(map(len, rules.values())))
    keywords = limit_for(shard, user_id, "keywords", MAX_KEYWORDS, len(rules["content"]))
    characters = limit_for(shard, user_id, "patterns", MAX_SEARCH_CHARACTERS, searched_before)
    own = {other["rule_id"]: index for index, other in enumerate(listed) if not other["default"]}
    place = int(bool(listed) and listed[0]["rule_id"] == MASTER)
    if (neighbour := before or after) is not None:
        if neighbour not in own:
            raise MatrixError(400, "M_UNKNOWN", "before and after must name one of your own rules")
        place = own[neighbour] + (not before)
    if (old := own.get(rule["rule_id"])) is not None:
        rule["enabled"] = listed.pop(old)["enabled"]
        place = old if neighbour is None else place - (old < place)
    listed.insert(place, rule)
    if sum(map(len, rules.values())) > most or len(rules["content"]) > keywords:
        raise too_large(f"An account may have {most} rules, {keywords} for content")
    if _searched(rules) > max(characters, searched_before):
        raise too_large(
            f"An account's keywords and patterns with wildcards may have {characters} "
            "characters in all. Delete or shorten some"
        )
    _save(shard, user_id, rules)


@command("push.amend_rule")
def amend_rule(shard: Shard, user_id: str, kind: str, rule_id: str, fields: bytes) -> None:
    rules = _load(shard, user_id)
    find_rule(rules, kind, rule_id).update(decode_object(fields))
    _save(shard, user_id, rules)


@command("push.delete_rule")
def delete_rule(shard: Shard, user_id: str, kind: str, rule_id: str) -> None:
    rules = _load(shard, user_id)
    if (rule := find_rule(rules, kind, rule_id))["default"]:
        raise invalid_param("A predefined rule can be disabled but not deleted")
    rules[kind].remove(rule)
    _save(shard, user_id, rules)


def _searched(rules: RuleSet) -> int:
    return sum(search_characters(kind, rule) for kind in KINDS for rule in rules[kind])


def _load(shard: Shard, user_id: str) -> RuleSet:
    return rule_set(user_id, read_rules(shard, user_id))


def _save(shard: Shard, user_id: str, rules: RuleSet) -> None:
    write_account_data(shard, user_id, GLOBAL, PUSH_RULES, msgspec.json.encode({"global": rules}))
