"""The counts and members from which a client names a room."""

from cairn.protocol import names
from cairn.protocol.events import Event
from cairn.rooms.room import Room
from cairn.rooms.store.ground import Ground
from cairn.rooms.store.roster import EARLIEST, earliest_of
from cairn.rooms.views.updates import Summary

MAX_HEROES = EARLIEST - 1
NAME, AVATAR, CANONICAL_ALIAS = "m.room.name", "m.room.avatar", "m.room.canonical_alias"
SUMMARY_TYPES = frozenset({names.MEMBER, NAME, AVATAR, CANONICAL_ALIAS})


def summary_of(room: Room) -> Summary:
    name, avatar, alias = room.ground.derived(_names)
    heroes = None if name or alias else {user: _profile(room, n) for user, n in _candidates(room)}
    return Summary(room.member_count("join"), room.member_count("invite"), heroes, name, avatar)


def heroes_for(summary: Summary, user_id: str) -> list[str]:
    return [hero for hero in summary.heroes or () if hero != user_id][:MAX_HEROES]


def setting(room: Room, kind: str, field: str) -> str | None:
    """A text field of a current state event."""
    return _text(room.state_event((kind, "")), field)


def _names(ground: Ground) -> list[str | None]:
    fields = (NAME, "name"), (AVATAR, "url"), (CANONICAL_ALIAS, "alias")
    return [_text(ground[kind, ""].event, field) for kind, field in fields]


def _text(event: Event | None, field: str) -> str | None:
    value = None if event is None else event.content.get(field)
    return value if isinstance(value, str) else None


def _candidates(room: Room) -> list[tuple[str, int]]:
    if len(users := room.roster.earliest()) > 1:
        return users
    everyone = room.state_items(type=names.MEMBER)
    return earliest_of((user_id, number) for (_, user_id), number in everyone)


def _profile(room: Room, number: int) -> dict[str, str]:
    content = room.event(number).content
    fields = ("displayname", "avatar_url")
    return {name: content[name] for name in fields if isinstance(content.get(name), str)}
