"""Copying push rules and pushers."""

from cairn.importing.shard.pushers import copy_pushers, start_pushers_at
from cairn.importing.synapse.copier import Copier, CopyPart
from cairn.importing.synapse.database import Database
from cairn.importing.synapse.stored_json import read_json
from cairn.importing.synapse.tables import IS_BARRED
from cairn.importing.writer import fits, several_at_once
from cairn.protocol.canonical import JsonObject, encode_canonical
from cairn.rooms.sync.catch_up import current_position
from cairn.rooms.views.default_rules import MASTER, default_rules
from cairn.services.push.pushers import Pusher, claim_pushkey

_KINDS = {1: "underride", 2: "sender", 3: "room", 4: "content", 5: "override"}
"""By priority class. A row of another class changes the actions of a predefined rule."""

USABLE_PUSHERS = f"""(
    SELECT p.*, {IS_BARRED} is_barred FROM pushers p
    JOIN devices d ON (d.user_id, d.device_id) = (user_name, p.device_id) AND hidden IS NOT TRUE
    JOIN users ON name = user_name AND deactivated = 0 AND is_guest = 0
    WHERE kind = 'http' AND enabled IS NOT FALSE AND starts_with(data, '{{')
    AND name NOT IN (SELECT user_id FROM users_pending_deactivation)
) usable"""


async def read_push_rules(database: Database, user_id: str) -> bytes | None:
    """The user's own rules and changes, laid over our predefined ones. None if there are none."""
    rows = await database.rows(
        """SELECT rule_id, priority_class, conditions, actions FROM push_rules
        WHERE user_name = %(user)s ORDER BY priority""",
        user=user_id,
    )
    query = "SELECT rule_id, enabled <> 0 FROM push_rules_enable WHERE user_name = %(user)s"
    switches = await database.rows(query, user=user_id)
    if not rows and not switches:
        return None
    rules = default_rules(user_id)
    by_path = {f"global/{kind}/{each['rule_id']}": each for kind in rules for each in rules[kind]}
    for path, priority_class, *texts in rows:
        conditions, actions = map(read_json, texts)
        if conditions is None or not isinstance(actions, list):
            continue
        if path not in by_path and (kind := _KINDS.get(priority_class)):
            by_path[path] = rule = _own_rule(kind, path, conditions)
            is_after_master = bool(rules[kind]) and rules[kind][0]["rule_id"] == MASTER
            rules[kind].insert(is_after_master, rule)
        if path in by_path:
            by_path[path]["actions"] = actions
    for path, is_enabled in switches:
        if path in by_path:
            by_path[path]["enabled"] = bool(is_enabled)
    return encode_canonical({"global": rules})


def _own_rule(kind: str, path: str, conditions: object) -> JsonObject:
    rule: JsonObject = {"rule_id": path.split("/", 2)[-1], "default": False, "enabled": True}
    if kind == "content":
        first = conditions[0] if conditions and isinstance(conditions, list) else None
        rule["pattern"] = first.get("pattern", "") if isinstance(first, dict) else ""
    elif kind in ("override", "underride"):
        rule["conditions"] = conditions
    return rule


async def _copy_pushers(copier: Copier, user_id: str) -> None:
    rows = await copier.database.rows(
        f"""SELECT app_id, pushkey, device_id, ts / 1000, data, json_strip_nulls(json_build_object(
            'kind', kind, 'app_id', app_id, 'pushkey', pushkey, 'lang', lang,
            'app_display_name', app_display_name, 'device_display_name', device_display_name,
            'profile_tag', nullif(profile_tag, '')))
        FROM {USABLE_PUSHERS} WHERE user_name = %(user)s AND NOT is_barred ORDER BY id""",
        user=user_id,
        expires=copier.config.accounts_expire,
    )
    pushers = []
    for app_id, pushkey, device_id, created_s, text, fields in rows:
        if not isinstance(url := (data := read_json(text) or {}).get("url"), str):
            continue
        shown = encode_canonical(fields | {"data": data})
        pusher = Pusher(app_id, pushkey, device_id, created_s, url, shown)
        if not fits(pusher, beside=len(rows) - 1):
            continue
        pushers.append(pusher)
        await copier.writer.write(claim_pushkey, pushkey, app_id, user_id, True)
    await copier.writer.write(copy_pushers, user_id, pushers)


async def start_pushers(copier: Copier) -> None:
    """At the end of the copied history, so no phone hears of that again."""
    now = await copier.writer.cluster.call_all(current_position)
    await several_at_once(range(len(now)), lambda at: copier.writer.call(start_pushers_at, at, now))


PUSHER_PART = CopyPart("pushers", "SELECT user_name FROM pushers", _copy_pushers)
