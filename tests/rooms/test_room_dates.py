"""A search by date finds what reading the whole timeline would, and reads little of it."""

import random

import pytest

from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.history.dates import nearest_event
from cairn.rooms.history.spans import SPAN_SLOTS, SPANS
from cairn.rooms.registry import open_room, room_ids
from tests.rooms.room_rig import Branch, new_room, receive, whole_timeline

LONG_AGO_MS = 1_000_000


def late_queue(branch, stamps):
    events = []
    for ts in stamps:
        branch.clock = ts - 1
        events.append(branch.say())
    return events


def by_reading_everything(entries, ts, backwards, sees):
    ranked = sorted(entries, key=lambda e: (e.event.origin_server_ts, e.cursor), reverse=backwards)
    sign = -1 if backwards else 1
    found = (e for e in ranked if sign * (e.event.origin_server_ts - ts) >= 0 and sees(e))
    return next((entry.event.event_id for entry in found), None)


def founded_long_ago(shard):
    """Without its founding events, which are stamped now."""
    room = new_room(shard)
    branch = Branch(room)
    compact_room(shard, room.room_id)
    return room, branch


@pytest.mark.parametrize("seed", range(3))
def test_the_nearest_event_of_a_late_queue_is_found_across_restarts(on_shard, seed):
    rng = random.Random(seed)
    stamps = [LONG_AGO_MS + n // 2 * 10 + rng.randrange(100) for n in range(1500)]
    # A stray from another time, far from where its neighbours in time are.
    stamps[300] = stamps[1200] + 1

    def first(shard):
        room, branch = founded_long_ago(shard)
        receive(room, *late_queue(branch, stamps[:700]))

    def second(shard):
        room = open_room(shard, next(room_ids(shard)))
        receive(room, *late_queue(Branch(room), stamps[700:]))
        entries = whole_timeline(room, limit=500)[0]
        times = [stamps[300], stamps[-1] + 500, *(rng.choice(stamps) + n % 2 for n in range(30))]
        for ts in times:
            for backwards in (True, False):
                for sees in (lambda _: True, lambda entry: entry.number % 40 == 0):
                    expected = by_reading_everything(entries, ts, backwards, sees)
                    assert nearest_event(room, ts, backwards, sees).event_id == expected

    on_shard(first, second)


def test_a_search_reads_no_more_of_a_longer_queue_and_a_cut_drops_the_index(on_shard):
    def work(shard):
        room, branch = founded_long_ago(shard)
        events = late_queue(branch, range(LONG_AGO_MS, LONG_AGO_MS + 3000))
        receive(room, *events)
        read, entry = [], room.events.entry
        room.events.entry = lambda number: read.append(number) or entry(number)
        nearest = nearest_event(room, LONG_AGO_MS + 2500, False, lambda _: True)
        assert nearest.event_id == events[2500].event_id
        assert len(read) < 5 * SPAN_SLOTS
        compact_room(shard, room.room_id)
        assert not list(SPANS.under(shard))

    on_shard(work)


def test_a_late_event_does_not_hide_that_a_date_is_compacted(on_shard):
    def work(shard):
        room = new_room(shard)
        away, now_ms = Branch(room), room.head.received_s * 1000
        receive(room, *late_queue(Branch(room), range(now_ms + 60_000, now_ms + 70_000, 1000)))
        compact_room(shard, room.room_id, keep_newest=3)
        receive(room, *late_queue(away, [LONG_AGO_MS]))
        for ahead_ms, is_marked in (62_000, True), (68_500, False):
            for backwards in (True, False):
                nearest = nearest_event(room, now_ms + ahead_ms, backwards, lambda _: True)
                assert (nearest.cut is not None) == is_marked

    on_shard(work)


def test_an_event_that_fills_a_gap_is_found_in_a_span_that_had_ended(on_shard):
    def work(shard):
        room, branch = founded_long_ago(shard)
        stamps = list(range(LONG_AGO_MS, LONG_AGO_MS + 6000, 10))
        stamps[200] = stamps[500] + 5
        events = late_queue(branch, stamps)
        receive(room, *events[:200])
        with room.writing():
            room.receive(events[201], {events[200].event_id: room.current})
        receive(room, *events[202:])
        with room.writing():
            room.backfill([events[200]])
        nearest = nearest_event(room, stamps[500] + 1, False, lambda _: True)
        assert nearest.event_id == events[200].event_id

    on_shard(work)
