"""A remote receipt that was committed outlives its shard's owner, however busy the room."""

import random
from contextlib import suppress

import pytest

from cairn.cluster.ownership import controller
from cairn.cluster.shard.operations import JOBS
from cairn.federation.receive.front.receipts import receipts_in
from cairn.rooms.ephemeral import receipts
from cairn.rooms.registry import require_room, room_ids
from cairn.rooms.sync import catch_up
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.sight import Sight
from cairn.rooms.views.updates import Receipt
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say

USERS = [f"@guest{number}:other.test" for number in range(8)]


@pytest.fixture(autouse=True)
def only_tests_trim(monkeypatch):
    others = [job for job in JOBS if job.step is not receipts.trim_receipts]
    monkeypatch.setattr(controller, "JOBS", others)


class Stopped(Exception):
    pass


@pytest.mark.parametrize("seed", range(3))
def test_receipts_survive_failovers_before_and_during_trimming(on_shard, monkeypatch, seed):
    monkeypatch.setattr(receipts, "TRIM_AFTER", 4)
    chance, newest = random.Random(seed), {}

    def the_room(shard):
        return require_room(shard, next(room_ids(shard)))

    def hear(shard):
        heard = [(user, f"${chance.random()}") for user in chance.choices(USERS, k=2)]
        batch = [Receipt(0, user, "m.read", "", event_id, 1) for user, event_id in heard]
        receipts.receive_receipts(shard, {the_room(shard).room_id: batch})
        newest.update(heard)

    def check(shard):
        found, _ = receipts.receipts_for(the_room(shard), Viewer(ADA), 1)
        assert {receipt.user_id: receipt.event_id for receipt in found} == newest

    def start(shard):
        room = new_room(shard)
        receive(room, *map(Branch(room).member, USERS))

    def work_and_stop(shard):
        """Receipts go on arriving in the trimming's pauses, and one of those is its last."""
        check(shard)
        for _ in range(chance.randrange(12)):
            hear(shard)

        def pause():
            if chance.random() < 0.1:
                raise Stopped
            if chance.random() < 0.2:
                with monkeypatch.context() as inner:
                    inner.setattr(shard, "pause", lambda: None)
                    hear(shard)

        with monkeypatch.context() as patch, suppress(Stopped):
            patch.setattr(shard, "pause", pause)
            receipts.trim_receipts(shard)
        hear(shard)
        check(shard)

    def finish(shard):
        receipts.trim_receipts(shard)
        check(shard)
        assert list(receipts.FLOODS.under(shard)) == []

    on_shard(start, *[work_and_stop] * 10, finish)


def test_trimming_ends_and_frees_its_rows_though_receipts_come_faster(on_shard, monkeypatch):
    monkeypatch.setattr(receipts, "TRIM_AFTER", 0)

    def scenario(shard):
        room, heard = new_room(shard), []
        receive(room, *map(Branch(room).member, USERS))

        def hear():
            assert len(heard) < 100, "the trimming never ends"
            heard.append(f"${len(heard)}")
            batch = [Receipt(0, user, "m.read", "", heard[-1], 1) for user in USERS[:2]]
            with monkeypatch.context() as inner:
                inner.setattr(shard, "pause", lambda: None)
                receipts.receive_receipts(shard, {room.room_id: batch})

        for _ in range(3):
            hear()
            before = dict(receipts.FLOODS.under(shard))
            with monkeypatch.context() as patch:
                patch.setattr(shard, "pause", hear)
                receipts.trim_receipts(shard)
            assert before.keys().isdisjoint(dict(receipts.FLOODS.under(shard)))
            found, _ = receipts.receipts_for(room, Viewer(ADA), 1)
            assert {r.user_id: r.event_id for r in found} == dict.fromkeys(USERS[:2], heard[-1])

    on_shard(scenario)


def test_a_reader_whose_name_is_too_long_for_a_user_reaches_no_shard():
    read = {"event_ids": ["$event"], "data": {"ts": 1}}
    readers = dict.fromkeys([USERS[0], f"@{'a' * 300}:other.test"], read)
    edu = {"edu_type": "m.receipt", "content": {"!room:other.test": {"m.read": readers}}}
    (found,) = receipts_in([edu], "other.test").values()
    assert [receipt.user_id for receipt in found] == USERS[:1]


def test_a_room_keeps_every_members_receipt_and_bounds_the_rest(on_shard):
    users = [f"@guest{number}:other.test" for number in range(receipts.MAX_KEPT + 500)]
    threads = [f"$thread{number}" for number in range(receipts.MAX_PER_USER + 50)]
    leaver = "@leaver:other.test"

    def hear(shard):
        branch = Branch(room := new_room(shard))
        for user in leaver, *users:
            receive(room, branch.member(user))
            shard.pause()
        receipts.receive_receipts(
            shard, {room.room_id: [Receipt(0, leaver, "m.read", "", "$e", 1)]}
        )
        receive(room, branch.member(leaver, "leave"))
        heard = [Receipt(0, users[0], "m.read", thread, "$e", 1) for thread in threads]
        heard += [Receipt(0, user, "m.read", "", "$e", 1) for user in users]
        receipts.receive_receipts(shard, {room.room_id: heard})

    def check(shard):
        receipts.trim_receipts(shard)
        found, _ = receipts.receipts_for(require_room(shard, next(room_ids(shard))), Viewer(ADA), 1)
        assert [each.user_id for each in found if not each.thread_id] == users
        assert [each.thread_id for each in found if each.thread_id] == threads[50:]

    on_shard(hear, check, check)


@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("seed", range(5))
def test_syncs_go_on_until_they_have_brought_every_receipt(on_shard, monkeypatch, seed, is_first):
    monkeypatch.setattr(receipts, "MAX_IN_REPLY", 2)
    monkeypatch.setattr(receipts, "TRIM_AFTER", 4)
    chance, newest, got = random.Random(seed), {}, {}

    def scenario(shard):
        def hear(users):
            heard = [(user, f"${chance.random()}") for user in users]
            batch = [Receipt(0, user, "m.read", "", event_id, 1) for user, event_id in heard]
            receipts.receive_receipts(shard, {room.room_id: batch})
            newest.update(heard)

        room = new_room(shard)
        receive(room, *map(Branch(room).member, USERS))
        want = catch_up.Want(room.room_id, Sight(room, Viewer(ADA)).standing.position)
        since = None if is_first else shard.position
        hear(USERS[:3])
        hear(USERS[3:])
        for turn in range(20):
            question = catch_up.Question(Viewer(ADA), [View(1)], [want], since)
            answer = catch_up.catch_up(shard, 0, question)
            since, want.unlisted = answer.position, None
            for news in answer.joined:
                assert len(news.receipts) <= 4
                got.update((each.user_id, each.event_id) for each in news.receipts)
                want.unlisted = news.unlisted
            if turn < 4:
                hear(chance.sample(USERS, chance.randrange(4)))
            if chance.random() < 0.3:
                receipts.trim_receipts(shard)
        assert (got, want.unlisted) == (newest, None)

    on_shard(scenario)


def test_a_first_sync_has_the_receipt_of_each_of_hundreds_of_readers(on_shard):
    def story(shard):
        room = new_room(shard)
        receive(room, *map(Branch(room).member, users))
        said = say(room).event.event_id
        heard = [Receipt(0, user_id, "m.read", "", said, 1) for user_id in users]
        receipts.receive_receipts(shard, {room.room_id: heard})
        want = catch_up.Want(room.room_id, Sight(room, Viewer(ADA)).standing.position)
        question = catch_up.Question(Viewer(ADA), [View(1)], [want], None)
        [news] = catch_up.catch_up(shard, 0, question).joined
        assert [each.user_id for each in news.receipts] == users

    users = [f"@u{n}:other.test" for n in range(250)]
    on_shard(story)
