"""A lazy device whose token has no place in a large room gets the members that it may lack."""

import orjson
import pytest

from cairn.cluster.restores import RESTORES, Restore
from cairn.cluster.shard.eras import ANY_ERA, LOST_ERA, era_of
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.store.imported_places import note_place
from cairn.rooms.sync import state_news, unlisted
from cairn.rooms.sync.catch_up import Question, Want, catch_up
from cairn.rooms.sync.missed_redactions import UNKNOWN, Owed
from cairn.rooms.sync.unlisted import Former
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.standing import standing_of
from tests.rooms.room_rig import ADA, new_room, say

MEMBER = "m.room.member"
USERS = [f"@u{n:02}:cairn.test" for n in range(20)]
LAZY = View(2, state=EventFilter(lazy_load_members=True))
CHANGED = {ADA: "join", USERS[0]: "ban"} | dict.fromkeys(USERS[12:], "join")
EVERYONE = dict.fromkeys(USERS, "join") | CHANGED


@pytest.fixture(autouse=True)
def low_bounds(monkeypatch):
    monkeypatch.setattr(state_news, "MAX_LAZY_MEMBER_CHANGES", 5)
    monkeypatch.setattr(state_news, "MAX_EAGER_MEMBERS", 10)
    monkeypatch.setattr(unlisted, "PAGE_CHANGES", 4)


def replies(room, view, since, has_left=False, **lost):
    """The state events of each, from a first question until nothing is unlisted."""
    want = Want(room.room_id, standing_of(room, ADA).position, has_left, **lost)
    while True:
        answer = catch_up(room.shard, 0, Question(Viewer(ADA), [view], [want], since, era=ANY_ERA))
        [news] = answer.joined + answer.left
        yield [orjson.loads(each) for each in (*news.state, *news.members.values())]
        if news.unlisted is None:
            return
        want = Want(want.room_id, want.moved_at, has_left, unlisted=news.unlisted)
        since = answer.position


def members_in(*pages):
    members = (each for page in pages for each in page if each["type"] == MEMBER)
    return {each["state_key"]: each["content"]["membership"] for each in members}


def after_losing(room, former, has_left=False):
    owed = Owed(0, UNKNOWN)
    return list(replies(room, LAZY, 0, has_left, is_new=True, owed=owed, former=former))


def restore_now(room):
    """From a backup that has all of the room so far."""
    room.head.received_s += 100
    backup_ms = (room.head.received_s - 1) * 1000
    RESTORES.put(room.shard, backup_ms + 1, value=Restore(backup_ms, backup_ms + 1))


def first_half(shard):
    with (room := new_room(shard)).writing():
        room.send(ADA, "m.room.name", {"name": "So that it has no heroes"}, "")
        for user_id in USERS[:12]:
            room.send(user_id, MEMBER, {"membership": "join"}, user_id)
    say(room)
    return room


def second_half(room):
    with room.writing():
        room.send(ADA, MEMBER, {"membership": "ban"}, USERS[0])
        for user_id in USERS[12:]:
            room.send(user_id, MEMBER, {"membership": "join"}, user_id)
    for _ in range(3):
        say(room)


def test_with_no_place_at_all_it_gets_the_newest_first_and_then_everyone(on_shard):
    def work(shard):
        second_half(room := first_half(shard))
        pages = after_losing(room, None)
        assert members_in(pages[0]).keys() >= set(USERS[-5:])
        assert members_in(*pages) == EVERYONE

    on_shard(work)


def test_with_a_sound_place_it_gets_only_the_changes(on_shard):
    def work(shard):
        room, former = first_half(shard), Former(shard.position, era_of(shard))
        second_half(room)
        pages = after_losing(room, former)
        assert members_in(*pages) == CHANGED
        assert "$removed-" not in str(pages)

    on_shard(work)


@pytest.mark.parametrize(("token", "expected"), [("s70", CHANGED), ("s5", EVERYONE)])
def test_synapses_token_is_such_a_place(on_shard, token, expected):
    def work(shard):
        room = first_half(shard)
        note_place(shard, room.prefix, room.head.last_slot, 60, (0, 0))
        second_half(room)
        note_place(shard, room.prefix, room.head.last_slot, 80, (0, 0))
        assert members_in(*after_losing(room, Former(0, 0, token))) == expected

    on_shard(work)


@pytest.mark.parametrize(
    ("most", "is_encrypted"), [(10, False), (10, True), (50, False)], ids=["huge", "e2e", "large"]
)
def test_after_a_restore_only_a_token_from_the_lost_future_gets_everyone(
    on_shard, monkeypatch, most, is_encrypted
):
    def work(shard):
        with (room := first_half(shard)).writing():
            room.send(ADA, "m.room.encryption" if is_encrypted else "other", {}, "")
        backed_up = Former(shard.position, era_of(shard))
        restore_now(room)
        second_half(room)
        pages = after_losing(room, Former(shard.position, LOST_ERA))
        assert members_in(*pages) == EVERYONE
        assert max(len(members_in(page)) for page in pages) < len(EVERYONE) or most > len(EVERYONE)
        if most < len(EVERYONE):
            assert members_in(*after_losing(room, backed_up)) == CHANGED

    monkeypatch.setattr(state_news, "MAX_EAGER_MEMBERS", most)
    on_shard(work)


def test_so_does_a_room_that_has_been_left_since(on_shard):
    def work(shard):
        room, former = first_half(shard), Former(shard.position + 1, LOST_ERA)
        restore_now(room)
        second_half(room)
        with room.writing():
            room.send(ADA, MEMBER, {"membership": "leave"}, ADA)
        pages = after_losing(room, former, has_left=True)
        assert members_in(*pages).keys() >= set(USERS)

    on_shard(work)


@pytest.mark.parametrize("followed", [5, 50])
def test_a_long_gap_loses_no_ban_and_no_join(on_shard, monkeypatch, followed):
    def work(shard):
        room, since = first_half(shard), shard.position
        second_half(room)
        assert members_in(*replies(room, LAZY, since)) == CHANGED

    monkeypatch.setattr(state_news, "MAX_FOLLOWED_CHANGES", followed)
    on_shard(work)


def test_a_sleep_past_the_anchor_horizon_costs_only_the_changes(on_shard):
    def work(shard):
        room, since = first_half(shard), shard.position
        second_half(room)
        compact_room(shard, room.room_id, 1)
        expire_anchors(shard, room.room_id, 2**62)
        assert room.state_at(since) is None
        assert members_in(*replies(room, LAZY, since)) == CHANGED

    on_shard(work)


def test_a_device_that_is_not_lazy_gets_everyone(on_shard):
    def work(shard):
        second_half(room := first_half(shard))
        assert members_in(*replies(room, View(2), None)) == EVERYONE
        only_a_name = View(2, keys=frozenset([("m.room.name", "")]))
        assert members_in(*replies(room, only_a_name, None)) == {}

    on_shard(work)
