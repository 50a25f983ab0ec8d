"""Writing out rooms and extensions in sliding sync's form."""

from msgspec import Raw

from cairn.accounts.memberships import PENDING, Membership
from cairn.cluster.front import Front
from cairn.protocol.canonical import JsonObject
from cairn.rooms.client.news import News, View
from cairn.rooms.client.receipts import receipt_content
from cairn.rooms.client.summary import heroes_for
from cairn.rooms.client.updates import Summary
from cairn.services.history.markers import compacted_key, cut_notice_for
from cairn.services.sync.sliding.request import Extensions


def room_result(front: Front, news: News, view: View, user_id: str, is_live: bool) -> JsonObject:
    """Empty if the room has nothing to tell but receipts or typing."""
    if not (news.is_snapshot or news.timeline or news.state or news.summary or news.is_limited):
        return {}
    result: JsonObject = {
        "timeline": list(map(Raw, news.timeline)),
        "required_state": list(map(Raw, (*news.state, *news.members.values()))),
        "limited": news.is_limited,
        "prev_batch": news.prev_batch,
        "num_live": len(news.timeline) if is_live and not news.is_snapshot else 0,
    }
    if news.is_snapshot:
        result["initial"] = True
    if news.summary is not None:
        result |= _summary(news.summary, user_id)
    if news.cut is not None:
        result |= compacted_key(front, news.room_id, news.cut)
        if view.limit and (notice := cut_notice_for(front, news, view.timeline)):
            result["timeline"] = [Raw(notice)]
    return result


def outside_result(held: Membership) -> JsonObject:
    if held.membership in PENDING:
        return {"initial": True, "invite_state": Raw(held.shown)}
    return {"timeline": Raw(held.shown), "required_state": Raw(held.shown)}


def add_ephemeral(extensions: JsonObject, wanted: Extensions, news: News) -> None:
    if wanted.receipts.enabled and news.receipts:
        event = {"type": "m.receipt", "content": receipt_content(news.receipts)}
        extensions.setdefault("receipts", {"rooms": {}})["rooms"][news.room_id] = event
    if wanted.typing.enabled and news.typing is not None:
        event = {"type": "m.typing", "content": {"user_ids": news.typing}}
        extensions.setdefault("typing", {"rooms": {}})["rooms"][news.room_id] = event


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
