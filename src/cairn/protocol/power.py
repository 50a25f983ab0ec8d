"""Power levels: reading them, and the rules for changing them."""

from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from cairn.protocol import names
from cairn.protocol.canonical import MAX_INTEGER, JsonObject
from cairn.protocol.events import Event, StateLookup
from cairn.protocol.versions import RoomVersion

CREATOR_LEVEL = 2**53
"""Above any level that an event can hold."""

_DEFAULTS = {
    "ban": 50,
    "events_default": 0,
    "invite": 0,
    "kick": 50,
    "redact": 50,
    "state_default": 50,
    "users_default": 0,
}
_TABLES = ("events", "notifications", "users")
_NOTHING: JsonObject = {}


class MalformedLevelsError(ValueError):
    """A level that is not a number, which room versions before 10 can let into a room."""


class PowerLevels:
    """A room's power levels as the auth rules read them: it raises at one that is malformed.

    It copies nothing, so make one whenever it is needed.
    """

    __slots__ = ("_content", "_create", "_version", "event")

    def __init__(self, version: RoomVersion, create: Event, event: Event | None) -> None:
        self._version = version
        self._create = create
        self.event = event
        self._content = _NOTHING if event is None else event.content

    @classmethod
    def of(cls, version: RoomVersion, state: StateLookup) -> "PowerLevels":
        create = state(names.CREATE_KEY)
        if create is None:
            raise ValueError("The state has no create event")
        return cls(version, create, state(names.POWER_LEVELS_KEY))

    def user(self, user_id: str) -> int:
        version, create = self._version, self._create
        if version.privileged_creators:
            if user_id == create.sender or user_id in create.content.get("additional_creators", ()):
                return CREATOR_LEVEL
        elif self.event is None:
            return 100 if user_id == creator_of(create, version) else 0
        level = self._listed("users", user_id)
        return self.needed("users_default") if level is None else level

    def needed(self, action: str) -> int:
        """The level to `ban`, `invite`, `kick` or `redact`, or one of the three defaults."""
        level = self._content.get(action)
        if level is not None and type(level) is not int:
            level = self._converted(level)
        return _DEFAULTS[action] if level is None else level

    def needed_to_send(self, event_type: str, *, is_state: bool) -> int:
        level = self._listed("events", event_type)
        if level is None:
            return self.needed("state_default" if is_state else "events_default")
        return level

    def needed_to_notify(self, audience: str = "room") -> int:
        level = self._listed("notifications", audience)
        return 50 if level is None else level

    def may(self, user_id: str, action: str) -> bool:
        return self.user(user_id) >= self.needed(action)

    def _listed(self, table: str, name: str) -> int | None:
        level = _table(self._content, table).get(name)
        return level if level is None or type(level) is int else self._converted(level)

    def _converted(self, level: object) -> int | None:
        return _level(level)


class LenientLevels(PowerLevels):
    """For everything but the auth rules, which accept levels that they never read themselves.

    A malformed level counts as unset, so no reader fails on a room that was rightly accepted.
    """

    __slots__ = ()

    def _listed(self, table: str, name: str) -> int | None:
        is_table = isinstance(self._content.get(table), dict)
        return super()._listed(table, name) if is_table else None

    def _converted(self, level: object) -> int | None:
        try:
            return _level(level)
        except MalformedLevelsError:
            return None


def creator_of(create: Event, version: RoomVersion) -> object:
    """Who made the room. Before version 11 this is whatever the create event says."""
    return create.sender if version.implicit_creator else create.content.get("creator")


def privileged_creators(create: Event, version: RoomVersion) -> list[str]:
    """The users who outrank every power level."""
    if not version.privileged_creators:
        return []
    return [create.sender, *create.content.get("additional_creators", ())]


def check_new_levels(
    event: Event, version: RoomVersion, create: Event, current: Event | None, own_level: int
) -> str | None:
    """Why a sender at `own_level` may not replace `current` with this event, or None."""
    new = event.content
    if version.integer_levels and not has_integer_levels(new):
        return "Power levels must be integers"
    users = _table(new, "users")
    for user_id, level in users.items():
        if not user_id.startswith("@") or ":" not in user_id:
            return "The keys of `users` must be user IDs"
        _level(level)
    if any(creator in users for creator in privileged_creators(create, version)):
        return "A room's creators cannot be given a power level"
    if current is None:
        return None
    old = current.content
    changes = _changes(_named_levels(old), _named_levels(new))
    for table in ("events", "notifications") if version.guards_notifications else ("events",):
        changes += _changes(_compared_table(old, table), _compared_table(new, table))
    user_changes = _changes(_table(old, "users"), users)
    if any(user != event.sender and before == own_level for user, before, _ in user_changes):
        return "You cannot change the level of a user who is your equal"
    for _, before, after in changes + user_changes:
        if any(level is not None and level > own_level for level in (before, after)):
            return "You cannot set or change a level that is above your own"
    return None


def has_integer_levels(content: JsonObject) -> bool:
    tables = [content.get(name, _NOTHING) for name in _TABLES]
    return all(
        isinstance(table, dict) and all(type(level) is int for level in table.values())
        for table in (_named_levels(content), *tables)
    )


def with_integer_levels(content: JsonObject) -> JsonObject:
    """A copy that any room version accepts. A malformed level is left out, and so unset."""

    def converted(levels: JsonObject) -> Iterator[tuple[str, int]]:
        for name, level in levels.items():
            with suppress(MalformedLevelsError):
                yield name, max(-MAX_INTEGER, min(_level(level), MAX_INTEGER))

    copy = {name: value for name, value in content.items() if name not in (*_DEFAULTS, *_TABLES)}
    copy.update(converted(_named_levels(content)))
    for name in _TABLES:
        if isinstance(content.get(name), dict):
            copy[name] = dict(converted(content[name]))
    return copy


def _named_levels(content: JsonObject) -> JsonObject:
    return {name: content[name] for name in _DEFAULTS if name in content}


def _changes(old: JsonObject, new: JsonObject) -> list[tuple[str, int | None, int | None]]:
    before = {name: _level(level) for name, level in old.items()}
    after = {name: _level(level) for name, level in new.items()}
    changed = {name for name, _ in before.items() ^ after.items()}
    return [(name, before.get(name), after.get(name)) for name in changed]


def _table(content: JsonObject, name: str) -> JsonObject:
    table = content.get(name, _NOTHING)
    if not isinstance(table, dict):
        raise MalformedLevelsError
    return table


def _compared_table(content: JsonObject, name: str) -> JsonObject:
    """Synapse lets an empty list or string through as a table, and its state must be ours."""
    return _NOTHING if content.get(name) in ([], "") else _table(content, name)


def _level(value: Any) -> int:
    """Old room versions hold levels as strings and floats too."""
    try:
        return int(value)
    except (TypeError, ValueError):
        raise MalformedLevelsError from None


def highest_level(content: JsonObject) -> int:
    """At least 100, and all that anyone has or needs in power levels that are integers."""
    named = [content[key] for key in _DEFAULTS if content.get(key) is not None]
    listed = [level for table in _TABLES for level in content.get(table, {}).values()]
    return int(min(max([100, *named, *listed]), MAX_INTEGER - 1))
