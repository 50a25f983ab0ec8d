"""Sorting and filtering a user's rooms, to find those that a request has in view."""

from bisect import bisect_left
from collections.abc import Container, Mapping
from dataclasses import dataclass, field

from cairn.accounts.memberships import PENDING, Membership, as_shown
from cairn.protocol import names
from cairn.protocol.canonical import decode_json
from cairn.protocol.errors import too_large
from cairn.rooms.store.head import Card
from cairn.rooms.views.cards import ENCRYPTION_KEY
from cairn.rooms.views.news import View
from cairn.services.sync.hub import Reader
from cairn.services.sync.sliding.request import Body, Config, ListFilters, view_for

MAX_REORDERED = 32
"""Past this many rooms, sorting afresh is as quick."""
MAX_VIEW_BYTES, KEY_BYTES = 256 << 10, 64
"""Of the `required_state` of all distinct combinations of lists and subscriptions in view."""


@dataclass(slots=True)
class Labels:
    """What the user has said of their rooms."""

    direct: set[str] = field(default_factory=set)
    tags: dict[str, set[str]] = field(default_factory=dict)
    children: dict[str, list[str]] = field(default_factory=dict)
    """The rooms of each space that a filter names."""
    former: dict[str, Card] = field(default_factory=dict)
    """By the ID of the user's leave or ban: that room's type and encryption."""


@dataclass(slots=True)
class Selection:
    counts: dict[str, int] = field(default_factory=dict)
    orders: dict[str, list[str]] = field(default_factory=dict)
    """Each list's rooms, the most recently active first."""
    views: dict[str, View] = field(default_factory=dict)
    """Replaced, never changed."""
    view_bytes: int = 0
    cards: dict[str, Card] = field(default_factory=dict)
    memberships: int = 0
    """The reader's position when it was made."""
    ended_invites: list[str] = field(default_factory=list)
    """They stay in view, to be told of, but take no place in a list of invites."""


def listed(reader: Reader, known: Container[str], began_at: int) -> dict[str, Membership]:
    """A room that the user left stays in the lists of a connection that may have been sent it."""
    return {
        room_id: membership
        for rooms in reader.memberships.values()
        for room_id, membership in rooms.items()
        if membership.membership == "join"
        or room_id in known
        or _is_listed(reader, as_shown(reader.user_id, membership, reader.ignored), began_at)
    }


def select(
    reader: Reader, body: Body, labels: Labels, known: Container[str], began_at: int
) -> Selection:
    held, tails = listed(reader, known, began_at), reader.tails
    cards = {r: tails[r].card if r in tails else _card_outside(m, labels) for r, m in held.items()}
    order = sorted(cards, key=lambda room_id: cards[room_id].active_ms, reverse=True)
    selection = Selection(cards=cards, memberships=reader.position)
    selection.ended_invites = [r for r, m in held.items() if m.is_from_outside and r in known]
    for name, wanted in body.lists.items():
        rooms = order
        if wanted.filters:
            rooms = _filtered(order, wanted.filters, held, cards, labels)
        selection.orders[name], selection.counts[name] = list(rooms), len(rooms)
    selection.views = _views(reader.user_id, body, selection)
    return selection


def reorder(selection: Selection, user_id: str, body: Body, fresh: Mapping[str, Card]) -> bool:
    """Move the rooms that have new cards, without looking at the others.

    Returns False, and changes nothing, if a filter could now judge some room differently.
    """
    cards = selection.cards
    if (
        len(fresh) > MAX_REORDERED
        or any(wanted.filters and wanted.filters.spaces for wanted in body.lists.values())
        or any(r not in cards or _traits(cards[r]) != _traits(card) for r, card in fresh.items())
    ):
        return False
    has_slid = False
    for room_id, card in fresh.items():
        cards[room_id] = card
        for name, rooms in selection.orders.items():
            if room_id in rooms:
                low, high = sorted(_move(rooms, room_id, cards))
                edges = [
                    e for first, last in body.lists[name].ranges or () for e in (first, last + 1)
                ]
                has_slid |= any(low < edge <= high for edge in edges)
    if has_slid:
        selection.views = _views(user_id, body, selection)
    return True


def _traits(card: Card) -> tuple[bool, str | None]:
    return card.is_encrypted, card.room_type


def _move(rooms: list[str], room_id: str, cards: Mapping[str, Card]) -> tuple[int, int]:
    """Returns its old and new places."""
    del rooms[old := rooms.index(room_id)]
    new = bisect_left(rooms, -cards[room_id].active_ms, key=lambda r: -cards[r].active_ms)
    rooms.insert(new, room_id)
    return old, new


def _views(user_id: str, body: Body, selection: Selection) -> dict[str, View]:
    configs: dict[str, list[Config]] = {}
    for name, wanted in body.lists.items():
        rooms, config = selection.orders[name], Config(wanted.timeline_limit, wanted.required_state)
        for first, last in ((0, len(rooms)),) if wanted.ranges is None else wanted.ranges:
            for room_id in rooms[first : last + 1]:
                configs.setdefault(room_id, []).append(config)
        if wanted.filters and wanted.filters.is_invite:
            for room_id in selection.ended_invites:
                configs.setdefault(room_id, []).append(config)
    for room_id, config in body.room_subscriptions.items():
        if room_id in selection.cards:
            configs.setdefault(room_id, []).append(config)
    views: dict[tuple[Config, ...], View] = {}
    selection.view_bytes = 0
    for each in set(map(tuple, configs.values())):
        views[each] = view = view_for(user_id, each)
        selection.view_bytes += sum(KEY_BYTES + len(a) + len(b) for a, b in view.keys or ())
        if selection.view_bytes > MAX_VIEW_BYTES:
            raise too_large("The lists and subscriptions ask for too many kinds of state")
    return {room_id: views[tuple(each)] for room_id, each in configs.items()}


def _is_listed(reader: Reader, held: Membership, began_at: int) -> bool:
    if held.membership == "invite":
        return not reader.hides_invite(held)
    was_removed = held.sender != reader.user_id and not held.is_forgotten
    return held.membership == "knock" or was_removed or held.position > began_at


def _card_outside(held: Membership, labels: Labels) -> Card:
    former = labels.former.get(held.event_id) or Card()
    card = Card(held.recorded_ms, held.recorded_ms, *_traits(former))
    for event in decode_json(held.shown) if held.membership in PENDING else ():
        kind, content = event.get("type"), event.get("content")
        card.is_encrypted |= kind == ENCRYPTION_KEY[0]
        if kind == names.CREATE and isinstance(content, dict):
            card.room_type = content["type"] if isinstance(content.get("type"), str) else None
    return card


def _filtered(
    rooms: list[str],
    wanted: ListFilters,
    held: Mapping[str, Membership],
    cards: Mapping[str, Card],
    labels: Labels,
) -> list[str]:
    if wanted.is_dm is not None:
        rooms = [r for r in rooms if (r in labels.direct) == wanted.is_dm]
    if wanted.is_encrypted is not None:
        rooms = [r for r in rooms if cards[r].is_encrypted == wanted.is_encrypted]
    if wanted.is_invite is not None:
        rooms = [r for r in rooms if (held[r].membership == "invite") == wanted.is_invite]
    if wanted.room_types is not None:
        rooms = [r for r in rooms if cards[r].room_type in wanted.room_types]
    if wanted.not_room_types:
        rooms = [r for r in rooms if cards[r].room_type not in wanted.not_room_types]
    if wanted.tags is not None:
        rooms = [r for r in rooms if not wanted.tags.isdisjoint(labels.tags.get(r, ()))]
    if wanted.not_tags:
        rooms = [r for r in rooms if wanted.not_tags.isdisjoint(labels.tags.get(r, ()))]
    if wanted.spaces is not None:
        inside = {child for space in wanted.spaces for child in labels.children.get(space, ())}
        rooms = [r for r in rooms if r in inside]
    return rooms
