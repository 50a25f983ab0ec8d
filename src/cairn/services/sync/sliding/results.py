"""Writing out rooms and extensions in sliding sync's form."""

import msgspec
from msgspec import Raw

from cairn.accounts.memberships import PENDING, Membership
from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject
from cairn.rooms.ephemeral.receipts import receipt_content
from cairn.rooms.views.news import News, Unread, View
from cairn.rooms.views.summary import heroes_for
from cairn.rooms.views.updates import Summary
from cairn.services.history.markers import compacted_key, timeline_of
from cairn.services.sync.excerpts import Excerpt
from cairn.services.sync.sliding.request import Extensions

NO_EVENTS = b'"timeline":[],"required_state":[]'

_encode = msgspec.json.Encoder().encode


def room_fields(front: Front, excerpt: Excerpt, view: View, user_id: str, is_live: bool) -> bytes:
    """The inside of a JSON object. Empty if the room has nothing to tell but receipts or typing."""
    news = excerpt.news
    if excerpt.rendered is None:
        excerpt.rendered = _shared_fields(front, news, view, is_live)
    if news.summary is None:
        return excerpt.rendered
    return b"%b,%b" % (excerpt.rendered, _encode(_summary(news.summary, user_id))[1:-1])


def _shared_fields(front: Front, news: News, view: View, is_live: bool) -> bytes:
    has_events = news.timeline or news.state or news.redactions
    if not (has_events or news.is_snapshot or news.summary or news.is_limited):
        return b""
    facts: JsonObject = {
        "limited": news.is_limited,
        "prev_batch": news.prev_batch,
        "num_live": len(news.timeline) if is_live and not news.is_snapshot else 0,
    }
    if news.is_snapshot:
        facts["initial"] = True
    if news.cut is not None:
        facts |= compacted_key(front, news.room_id, news.cut)
    timeline = timeline_of(front, news, view.timeline, has_notice=view.limit > 0)
    state = b",".join([*news.state, *news.members.values()])
    return b'"timeline":[%b],"required_state":[%b],%b' % (timeline, state, _encode(facts)[1:-1])


def finished_room(fields: bytes, bumped_ms: int, unread: Unread | None, is_dm: bool) -> Raw:
    counts = b',"notification_count":%d,"highlight_count":%d' % unread.totals() if unread else b""
    flag = b"true" if is_dm else b"false"
    return Raw(b'{%b,"bump_stamp":%d%b,"is_dm":%b}' % (fields, bumped_ms, counts, flag))


def outside_fields(held: Membership, departure: bytes | None) -> bytes:
    if departure:
        return b'%b,"invite_state":%b' % (departure, held.shown)
    if held.membership in PENDING:
        return b'"initial":true,"invite_state":%b' % held.shown
    return b'"timeline":%b,"required_state":%b' % (held.shown, held.shown)


def add_ephemeral(extensions: JsonObject, wanted: Extensions, excerpt: Excerpt) -> None:
    news = excerpt.news
    if (events := excerpt.ephemeral) is None:
        events = excerpt.ephemeral = {}
        if news.receipts:
            event = {"type": "m.receipt", "content": receipt_content(news.receipts)}
            events["receipts"] = Raw(_encode(event))
        if news.typing is not None:
            event = {"type": "m.typing", "content": {"user_ids": news.typing}}
            events["typing"] = Raw(_encode(event))
    for name, rendered in events.items():
        if getattr(wanted, name).enabled:
            extensions.setdefault(name, {"rooms": {}})["rooms"][news.room_id] = rendered


def _summary(summary: Summary, user_id: str) -> JsonObject:
    fields: JsonObject = {"joined_count": summary.joined, "invited_count": summary.invited}
    if summary.name:
        fields["name"] = summary.name
    if summary.avatar:
        fields["avatar"] = summary.avatar
    if summary.heroes is not None:
        heroes = heroes_for(summary, user_id)
        fields["heroes"] = [{"user_id": hero, **summary.heroes[hero]} for hero in heroes]
    return fields
