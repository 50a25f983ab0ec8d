"""What an absent server is owed outlasts 30 days, but then gives way to everything else."""

import pytest

from cairn.cluster.budget.reservations import held, is_crowded, most_for_one
from cairn.cluster.shard.budget_classes import DAY_MS, OUTBOUND
from cairn.federation.send.shard import absences
from cairn.rooms.compaction import retention
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.outbox import undelivered
from cairn.rooms.outbox.outbound_rows import DurableEdu
from tests.federation.test_paths_through_a_cut import Scene
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all, pass_time

DAY_S, LARGE = 86_400, "x" * 20_000


@pytest.fixture
async def tell(tmp_path):
    async with LocalCluster(tmp_path, shards=1, budget=1 << 30) as local:
        yield lambda story: local.on_shard(0, story)


def missed(shard, name, ours=1, theirs=0, body="short"):
    (scene := Scene(shard, name)).theirs(1)
    scene.owe(scene.ours(body))
    for _ in range(ours - 1):
        shard.pause() or scene.ours(body)
    if theirs:
        scene.theirs(theirs, body)
        scene.ours()
    return scene


def crowding(shard):
    """So many large messages crowd the share, and are far from filling it."""
    return most_for_one(shard, OUTBOUND) // 32 // len(LARGE) + 2


@pytest.mark.parametrize("is_cut_first", [False, True])
async def test_our_events_and_the_path_are_kept_for_a_year(tell, monkeypatch, is_cut_first):
    def story(shard):
        scene = missed(shard, "a", ours=3, theirs=20)
        if is_cut_first:
            scene.cut()
        pass_time(monkeypatch, 365 * DAY_S)
        scene.ours()
        if not is_cut_first:
            scene.cut(keep=1)
        undelivered.drop_delivered(shard)
        assert scene.owed() == 4 and scene.is_whole()

    await tell(story)


@pytest.mark.parametrize("is_cut_first", [False, True])
async def test_the_largest_room_gives_way_and_the_log_says_so(
    tell, monkeypatch, caplog, is_cut_first
):
    def story(shard):
        scenes = missed(shard, "a", ours=3), missed(shard, "b", 2 * crowding(shard), body=LARGE)
        if not is_cut_first:
            pass_time(monkeypatch, 31 * DAY_S)
        for scene in scenes:
            scene.cut()
        assert not is_cut_first or scenes[1].owed() == 2 * crowding(shard)
        pass_time(monkeypatch, 31 * DAY_S)
        undelivered.drop_delivered(shard)
        assert not is_crowded(shard, OUTBOUND)
        assert scenes[0].owed() == 3 and 0 < scenes[1].owed() < crowding(shard)
        assert [scene.room.room_id in caplog.text for scene in scenes] == [False, True]

    await tell(story)


async def test_stale_paths_go_before_our_events_and_those_before_a_newer_path(tell, monkeypatch):
    def story(shard):
        (own := missed(shard, "a", ours=3)).cut()
        (path := missed(shard, "b", theirs=crowding(shard), body=LARGE)).cut()
        pass_time(monkeypatch, 31 * DAY_S)
        undelivered.drop_delivered(shard)
        assert (own.owed(), path.owed(), path.is_whole()) == (3, 2, False)
        (newer := missed(shard, "c", theirs=crowding(shard), body=LARGE)).cut()
        assert (own.owed(), newer.is_whole()) == (0, True)

    await tell(story)


async def test_they_cost_no_room_key(tell, monkeypatch):
    def story(shard):
        absences.write_off(shard, "b.test", {}, [DurableEdu([], b"key", "", "@alice:a.test")])
        missed(shard, "a", crowding(shard), body=LARGE).cut()
        pass_time(monkeypatch, 31 * DAY_S)
        expire_all(shard)
        assert any(absences.PARKED_EDUS.under(shard))

    await tell(story)


async def test_a_rooms_own_rule_still_ends_them(tell, monkeypatch):
    def story(shard):
        (scene := missed(shard, "a", ours=3)).cut()
        retention.set_rule(shard, scene.room.room_id, retention.RoomRule(max_age_ms=7 * DAY_MS))
        for days, is_kept in (29, True), (31, False):
            pass_time(monkeypatch, days * DAY_S)
            retention.apply_rules(shard)
            assert bool(held(shard, OUTBOUND, scene.room.room_id)) == is_kept

    await tell(story)


async def test_a_cut_in_a_crowded_share_reads_no_other_rooms_copies(tell, monkeypatch):
    def story(shard):
        for name in "abc":
            missed(shard, name, crowding(shard), body=LARGE).cut()
        scene, read, oldest_first = missed(shard, "d", ours=3), set(), undelivered._oldest_first
        cutting = shard.call  # Jobs run in its pauses.

        def noted(shard, room_id, *rest):
            read.update([room_id] if shard.call is cutting else [])
            return oldest_first(shard, room_id, *rest)

        monkeypatch.setattr(undelivered, "_oldest_first", noted)
        assert compact_room(shard, scene.room.room_id, 0).checkpoint
        assert is_crowded(shard, OUTBOUND) and read == {scene.room.room_id}

    await tell(story)
