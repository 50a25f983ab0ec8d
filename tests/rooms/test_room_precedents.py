"""A speaker's last message spares the next its authorisation, and must never change a verdict."""

from copy import deepcopy
from types import SimpleNamespace

import pytest

from cairn.protocol.auth import named_users
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.model import ACCEPTED, REJECTED, SOFT_FAILED
from cairn.rooms.write import arrival
from tests.rooms.room_rig import ADA, Branch, new_room, receive

GUEST = "@guest:other.test"
LEVELS = "m.room.power_levels"


def verdict(room, event):
    return receive(room, event)[0].verdict


def with_a_speaker(shard, version="12", **levels):
    room = new_room(shard, version)
    branch, users = Branch(room), {} if version == "12" else {ADA: 100}
    receive(room, branch.event(ADA, LEVELS, {"users": users, **levels}, ""), branch.member(GUEST))
    assert verdict(room, branch.say(GUEST)) is ACCEPTED
    return room, branch


def copy_of(branch):
    return deepcopy(branch, {id(branch.version): branch.version})


def test_the_rules_are_not_asked_again(on_shard, monkeypatch):
    def work(shard):
        room, branch = with_a_speaker(shard)
        monkeypatch.setattr(arrival, "check_against_selection", lambda *_: "asked")
        assert verdict(room, branch.say(GUEST)) is ACCEPTED
        assert verdict(room, branch.say(ADA)) is REJECTED

    on_shard(work)


@pytest.mark.parametrize("change", ["ban", "mute"])
def test_a_speaker_who_has_lost_the_right_gains_nothing_by_citing_the_past(on_shard, change):
    def work(shard):
        room, branch = with_a_speaker(shard)
        unaware, pretending = copy_of(branch), copy_of(branch)
        if change == "ban":
            receive(room, branch.member(GUEST, "ban", ADA))
        else:
            receive(room, branch.event(ADA, LEVELS, {"events_default": 1}, ""))
        pretending.parents = branch.parents
        assert verdict(room, unaware.say(GUEST)) is SOFT_FAILED
        assert verdict(room, pretending.say(GUEST)) is REJECTED

    on_shard(work)


def test_other_citations_types_and_state_are_judged_afresh(on_shard):
    def work(shard):
        room, branch = with_a_speaker(shard, events={"m.sticker": 1})
        for number in range(2):
            sticker = copy_of(branch).event(GUEST, "m.sticker", {"number": number})
            assert verdict(room, sticker) is REJECTED
        assert verdict(room, copy_of(branch).event(GUEST, "m.room.message", {}, "")) is REJECTED
        del branch.state["m.room.member", GUEST]
        assert verdict(room, branch.say(GUEST)) is REJECTED

    on_shard(work)


def test_a_message_from_before_the_join_is_rejected(on_shard):
    def work(shard):
        room = new_room(shard)
        branch = Branch(room)
        before = branch.parents
        receive(room, branch.member(GUEST), branch.say(GUEST))
        branch.parents = before
        assert verdict(room, branch.say(GUEST)) is REJECTED

    on_shard(work)


def test_one_strangers_verdict_serves_other_strangers_only(on_shard, monkeypatch):
    def work(shard):
        muted, other = "@muted:other.test", "@other:other.test"
        room, branch = with_a_speaker(shard, users={muted: -1})
        receive(room, branch.member(muted), branch.member(other), branch.member(GUEST, "leave"))
        assert verdict(room, copy_of(branch).say(muted)) is REJECTED
        assert verdict(room, copy_of(branch).say(GUEST)) is REJECTED
        assert verdict(room, copy_of(branch).member("@new:other.test", "leave")) is REJECTED
        assert verdict(room, copy_of(branch).member("@new:other.test", sender=other)) is REJECTED
        receive(room, branch.member(GUEST, "ban", ADA))
        assert verdict(room, copy_of(branch).member(GUEST)) is REJECTED
        monkeypatch.setattr(arrival, "check_against_selection", lambda *_: "asked")
        assert verdict(room, branch.say(other)) is ACCEPTED
        assert verdict(room, branch.member("@new:other.test")) is ACCEPTED
        assert verdict(room, branch.member(other, "leave")) is ACCEPTED

    on_shard(work)


def test_a_closed_room_has_no_strangers():
    def create(**content):
        return SimpleNamespace(sender=ADA, content=content)

    version = ROOM_VERSIONS["12"]
    assert GUEST in named_users(version, create(**{"m.federate": False}), None)
    assert GUEST in named_users(version, create(additional_creators=[GUEST]), None)
    assert GUEST not in named_users(version, create(), None)
