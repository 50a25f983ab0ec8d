"""A cut remembers the root of each reply that it drops. That must cost less than the reply did."""

import pytest

from cairn.cluster.sealed import settle
from cairn.cluster.sealed.rewriting import limits_of
from cairn.rooms import pins, relations
from cairn.rooms.compaction.growth import floor_growth
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.store.schema import CUT_REPLIES
from cairn.runtime.clock import now_ms
from cairn.services.budget import owned
from tests.budget.floods import noise
from tests.budget.test_cuts_that_would_grow import reply
from tests.budget.test_floods_of_rows import (
    BUDGET,
    counted_room,
    no_rest,  # noqa: F401
    no_tidying,  # noqa: F401
    table_bytes,
)
from tests.budget.test_frozen_rooms import send
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, say

pytestmark = pytest.mark.usefixtures("no_tidying")


async def on_small_server(tmp_path, work):
    settings = {"limits": {"rate": False}}
    async with LocalCluster(tmp_path, shards=1, budget=BUDGET // 10, settings=settings) as local:
        return await local.on_shard(0, work)


def cut_replies(room, roots, newest):
    """Gives the most that the engine held for them at once, and what they take in the end."""
    shard, held, pause = room.shard, [0], room.shard.pause

    def watch():
        rows = shard.store.scan(CUT_REPLIES.prefix, CUT_REPLIES.prefix + b"\xff", 10_000, False)
        held.append(sum(len(key) + len(value) for key, value in rows))
        pause()

    for root in roots:
        reply(room, [root])
        pause()
    settle(shard)
    shard.pause = watch
    assert compact_room(shard, room.room_id, newest).events >= len(roots) - newest
    del shard.pause
    return max(held), table_bytes(shard)[1561]


@pytest.mark.parametrize(("length", "count"), [(20_000, 50), (250, 600), (43, 600)])
async def test_a_long_thread_costs_a_few_bytes_a_reply(tmp_path, length, count):
    def work(shard):
        most, lasting = cut_replies(counted_room(shard), ["$" + noise(length)] * count, 1)
        assert most < 2 * limits_of(shard).hot_bytes
        assert lasting < 10 * count

    await on_small_server(tmp_path, work)


async def test_roots_that_do_not_pack_count_against_their_room_until_the_horizon(tmp_path):
    def work(shard):
        roots, room = ["$" + noise(250) for _ in range(200)], counted_room(shard)
        owned.survey(shard, 0)
        _, lasting = cut_replies(room, roots * 2, len(roots))
        owned.survey(shard, 0)
        assert floor_growth(room) > 0.6 * lasting > 10_000
        say(room)
        compact_room(shard, room.room_id, 1)
        expire_anchors(shard, room.room_id, now_ms() + 10_000)
        assert not list(CUT_REPLIES.under(shard))

    await on_small_server(tmp_path, work)


async def test_a_reply_whose_row_is_packed_is_still_counted_out_once(tmp_path):
    def work(shard):
        root = say(room := counted_room(shard)).event.event_id
        reply(room, [root])
        first = room.event_id(room.last_number)
        cut_replies(room, [root] * 9, 1)
        for _ in range(2):
            send(room, ADA, "m.room.redaction", {"redacts": first})
            assert relations.bundle_of(room, root).replies == 9

    await on_small_server(tmp_path, work)


async def test_a_thread_that_goes_on_during_a_cut_is_not_walked_again(tmp_path, monkeypatch):
    """The second walk would hold up the room's writes."""

    def work(shard):
        def reply_meanwhile(room, *args):
            assert root in walks
            walks.clear()
            reply(room, [root])
            return needed(room, *args)

        root = say(room := counted_room(shard)).event.event_id
        reply(room, [root] * 5)
        monkeypatch.setattr(pins, "needed", reply_meanwhile)
        monkeypatch.setattr(
            relations, "children_of", lambda *a, **k: walks.append(a[1]) or children_of(*a, **k)
        )
        compact_room(shard, room.room_id, 1)
        assert relations.bundle_of(room, root).replies == 6
        assert walks == []

    walks, needed, children_of = [], pins.needed, relations.children_of
    await on_small_server(tmp_path, work)
