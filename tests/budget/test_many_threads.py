"""The indexes of replies can outweigh them. Their room pays, and a cut frees them all."""

from types import SimpleNamespace

import pytest

from cairn.cluster.sealed import settle
from cairn.cluster.sealed.upkeep import live_bytes
from cairn.cluster.shard.tables import PAGE_ROWS
from cairn.rooms import relations
from cairn.rooms.compaction import cutting, dead_relations
from cairn.rooms.compaction.operations import compact_room, finish_cuts
from cairn.rooms.compaction.surveying import message_ages
from cairn.rooms.history.spans import SPANS
from cairn.rooms.notifications import earlier_marks, mentions
from cairn.rooms.notifications.loud import LOUD
from cairn.rooms.notifications.tallies import BLOCK_EVENTS, TALLIES
from cairn.services.budget import owned
from tests.budget.floods import BOB, noise
from tests.budget.test_cuts_of_long_threads import on_small_server
from tests.budget.test_floods_of_rows import (
    counted_room,
    no_rest,  # noqa: F401
    no_tidying,  # noqa: F401
)
from tests.rigs.members import text
from tests.rooms.room_rig import Branch, new_room, receive, say

pytestmark = pytest.mark.usefixtures("no_tidying")


def talk(room, count, key="m.relates_to"):
    """Each message is in a thread of its own, unless the key says nothing."""
    branch = Branch(room)
    for _ in range(count):
        relation = {"rel_type": "m.thread", "event_id": "$" + noise(250)}
        receive(room, branch.event(BOB, "m.room.message", text("+") | {key: relation}))
        room.shard.pause()


def left_behind(room):
    """Of those that wait for a cut to pass their block, there is a block's worth at most."""
    tables = TALLIES, LOUD, SPANS, mentions.EARLIER, earlier_marks.MARKS, earlier_marks.BY_POSITION
    return max(len(list(table.under(room.shard, room.prefix))) for table in tables)


async def test_a_cut_deletes_all_the_rows_that_it_passes(tmp_path):
    def work(shard):
        talk(room := counted_room(shard), 2048 + 3 * BLOCK_EVENTS)
        for number in range(17_000):
            earlier_marks.keep_mark(room, BOB, f"${number}", 1)
            mentions.EARLIER.put(shard, mentions._key(room, 0, f"@{number}"), b"\1")
            shard.pause()
        compact_room(shard, room.room_id, 0)
        assert left_behind(room) <= BLOCK_EVENTS

    await on_small_server(tmp_path, work)


async def test_the_next_owner_deletes_what_a_crash_left(tmp_path, monkeypatch):
    def work(shard):
        talk(room := counted_room(shard), PAGE_ROWS + 2 * BLOCK_EVENTS)
        with monkeypatch.context() as patch:
            patch.setattr(cutting, "sweep", lambda _: None)
            compact_room(shard, room.room_id, 0)
        finish_cuts(shard)
        assert left_behind(room) <= BLOCK_EVENTS

    await on_small_server(tmp_path, work)


async def test_a_cut_frees_packed_relations_and_keeps_the_later_ones(tmp_path):
    def work(shard):
        def size():
            return sum(
                live_bytes(shard)[each.name] for each in (relations.THREADS, relations.BUNDLES)
            )

        talk(room := counted_room(shard), 600)
        settle(shard)
        before = size()
        compact_room(shard, room.room_id, 100)
        assert size() < before / 4
        assert len(list(relations.threads_of(room, b"\xff"))) == 100

    await on_small_server(tmp_path, work)


async def test_a_room_weighs_what_its_replies_take(tmp_path):
    def work(shard):
        def measure():
            settle(shard)
            survey = owned.survey(shard, 0)
            [ages] = message_ages(shard, 0)
            taken = survey.sealed_bytes + sum(survey.rows.stored(shard.store.engine.COMPRESSES))
            return SimpleNamespace(taken=taken, weight=ages.packed_bytes, floor=ages.floor_bytes)

        room = counted_room(shard)
        before = measure()
        talk(room, 600)
        after = measure()
        assert after.weight - before.weight > 0.8 * (after.taken - before.taken)
        assert after.floor - before.floor < 0.1 * (after.taken - before.taken)

    await on_small_server(tmp_path, work)


@pytest.mark.parametrize("has_failed_over", [False, True])
async def test_dead_relations_do_not_count_against_later_messages(tmp_path, has_failed_over):
    """They are too few beside the other room's to be rewritten."""

    def work(shard):
        talk(counted_room(shard), 2000)
        receive(small := new_room(shard, name="b"), Branch(small).member(BOB))
        talk(small, 500)
        settle(shard)
        compact_room(shard, small.room_id, 0)
        if has_failed_over:
            shard.local(dead_relations._Dead).clear()
        for _ in range(3):
            say(small, noise(2000))
        settle(shard)
        owned.survey(shard, 0)
        [ages] = [each for each in message_ages(shard, 0) if each.room_id == small.room_id]
        assert len(list(relations.threads_of(small, b"\xff"))) > 400
        assert ages.packed_bytes - ages.message_rows < (20_000 if has_failed_over else 9000)

    await on_small_server(tmp_path, work)
