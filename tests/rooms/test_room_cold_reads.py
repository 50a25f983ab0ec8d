"""A first sync reads little of a room that is not cached, and shows the same."""

import asyncio
import math
import time

from cairn.cluster.sealed.cache import BLOCKS
from cairn.cluster.sealed.rewriting import seal
from cairn.cluster.sealed.upkeep import settle
from cairn.rooms.ephemeral import companions
from cairn.rooms.notifications.alerts import alert_of
from cairn.rooms.notifications.recent import alerts_after
from cairn.rooms.packs import EVENTS
from cairn.rooms.packs.unpacking import Unpacker
from cairn.rooms.registry import open_room, room_ids
from cairn.rooms.store.schema import AUTH_EVENTS
from cairn.rooms.sync import warming
from cairn.rooms.sync.catch_up import Question, Want, catch_up
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.rendering import render_member
from cairn.rooms.views.standing import standing_of
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say, whole_timeline


def test_alerts_are_the_same_without_the_bodies_of_joins_and_leaves(on_shard):
    def work(shard):
        room = new_room(shard)
        branch, plain = Branch(room), set()
        for number in range(20):
            user = f"@u{number}:b.test"
            receive(room, branch.member(user, "invite", ADA), branch.say())
            receive(room, branch.member(user))
            plain.add(room.state_number(("m.room.member", user)))
            receive(
                room, branch.say(user), branch.member(user, "leave", ADA if number % 2 else user)
            )
        expected = [alert_of(room, entry) for entry in whole_timeline(room, limit=200)[0]]
        read, entry, own_call = set(), room.entry, shard.call

        def watched(number):
            if shard.call is own_call:  # Messages that the joins posted may run in any pause.
                read.add(number)
            return entry(number)

        room.entry = watched
        for after in (0, expected[-31].position, expected[-30].position, expected[-4].position):
            later = [alert for alert in expected if alert.position > after]
            assert alerts_after(room, after, 30) == later[-30:]
        assert read and read.isdisjoint(plain)

    on_shard(work)


def test_a_rooms_name_and_a_local_member_are_shown_without_its_auth_events(on_shard, monkeypatch):
    def before(shard):
        room = new_room(shard)
        with room.writing():
            room.send(ADA, "m.room.name", {"name": "Hall"}, "")

    def after_a_restart(shard):
        room = open_room(shard, next(room_ids(shard)))
        read, get = [], AUTH_EVENTS.get
        monkeypatch.setattr(AUTH_EVENTS, "get", lambda *key: read.append(key) or get(*key))
        assert room.state_event(("m.room.name", "")).content == {"name": "Hall"}
        assert render_member(room, ADA, room.state_number(("m.room.member", ADA))).sender == ADA
        assert not read

    on_shard(before, after_a_restart)


def test_the_most_recently_active_rooms_are_read_when_a_shard_opens(on_shard, monkeypatch):
    monkeypatch.setattr(warming, "MAX_WARMED_ROOMS", 2)
    said = []

    def before(shard):
        for name in "abc":
            room = new_room(shard, name=name)
            shard.wait(asyncio.sleep(0.002))
            said.append((room.room_id, say(room).number))
            shard.pause()
        settle(shard)

    def after_a_restart(shard):
        def cached():
            return [bool(open_room(shard, room).events.cached(number)) for room, number in said]

        deadline = time.monotonic() + 20
        while sum(cached()) < 2 and time.monotonic() < deadline:
            shard.wait(asyncio.sleep(0.02))
        assert cached() == [False, True, True]

    on_shard(before, after_a_restart)


def test_a_first_sync_unpacks_a_block_of_many_rooms_once(on_shard, monkeypatch):
    wants, unpacked = [], []

    def before(shard):
        for number in range(300):
            room = new_room(shard, name=str(number))
            wants.append(Want(room.room_id, standing_of(room, ADA).position))
            shard.pause()
        seal(AUTH_EVENTS.tree(shard))

    def after_a_restart(shard):
        values = Unpacker.values
        monkeypatch.setattr(Unpacker, "values", lambda pack: unpacked.append(1) or values(pack))
        monkeypatch.setattr(BLOCKS.memory, "limit_bytes", 400_000)
        by_id = sorted(wants, key=lambda want: want.room_id)
        answer = catch_up(shard, 0, Question(Viewer(ADA), [View(10)], by_id, None))
        assert sorted(news.room_id for news in answer.joined) == [want.room_id for want in by_id]
        assert len(unpacked) == math.ceil(4 * 300 / EVENTS.block_rows)

    on_shard(before, after_a_restart)


def test_a_thousand_quiet_rooms_are_not_opened_twice_for_device_changes(on_shard, monkeypatch):
    def work(shard):
        room, opened = new_room(shard), []
        monkeypatch.setattr(companions, "open_room", lambda _, name: opened.append(name) or room)
        names = [f"!{number}" for number in range(1000)]
        for _ in range(2):
            assert not list(companions.stirred_since(shard, names, shard.position))
        assert opened == names

    on_shard(work)
