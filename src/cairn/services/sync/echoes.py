"""Keeping a device's own message out of a `limited` timeline.

matrix-js-sdk holds its message from the send's reply. If a `limited` timeline has an event that it
holds, it takes the timeline for continuous, and drops all before that event. Where the client has
named no limit, the timeline grows to close the gap (`View.may_grow`), and long-polls bring a gap
that is too large for one reply in parts (`News.stops_at`). If it is still `limited`, a long-poll
ends it just before the message, and its token has the next reply go on from there.

A sync with `timeout=0` must show every acknowledged write, and cannot stop early. Nor can one
whose state changes after the message. The next long-poll then marks the gap again, with an empty
timeline.
"""

from msgspec.structs import replace

from cairn.rooms.history.cursors import position_token
from cairn.rooms.views.news import News
from cairn.services.sync.excerpts import Excerpt
from cairn.services.sync.harvest import Harvest
from cairn.services.sync.rooms import RoomReader
from cairn.services.sync.watcher import Watcher
from cairn.services.sync_tokens import MAX_NAMED_ROOMS


async def harvest_around_echoes(rooms: RoomReader, watcher: Watcher, is_strict: bool) -> Harvest:
    token = rooms.token
    if token.unmarked and not is_strict:
        return _mark_again(rooms, watcher)
    was_held = {room_id: held[0] for room_id, held in token.held.items()}
    harvest = await rooms.harvest(is_strict=is_strict)
    for index, excerpt in enumerate(harvest.joined):
        if stop := excerpt.news.stops_at:
            token.held[room_id := excerpt.news.room_id] = stop
            if followed := watcher.reader.tails.get(room_id):
                watcher.notice(followed)
        if (echo := excerpt.news.echo) is None:
            continue
        news, tail = excerpt.news, watcher.reader.tails.get(excerpt.news.room_id)
        if tail is None or was_held.get(news.room_id) == echo.position - 1:
            continue
        if not is_strict and echo.has_final_state and len(token.held) < MAX_NAMED_ROOMS:
            harvest.joined[index] = Excerpt(replace(news, timeline=news.timeline[: echo.index]))
            token.held[news.room_id] = echo.position - 1, echo.last_position
            watcher.notice(tail)
        elif news.room_id not in token.unmarked and len(token.unmarked) < MAX_NAMED_ROOMS:
            token.unmarked.append(news.room_id)
    if token.unmarked:
        watcher.wake()
    return harvest


def _mark_again(rooms: RoomReader, watcher: Watcher) -> Harvest:
    token, harvest = rooms.token, Harvest()
    for room_id in token.unmarked:
        if watcher.hub.is_in(watcher.reader, room_id):
            position = token.position_in(room_id, watcher.hub.front.cluster.shard_of(room_id))
            news = News(room_id, is_limited=True, prev_batch=position_token(position))
            harvest.joined.append(Excerpt(news))
    token.unmarked = []
    watcher.wake()
    return harvest
