"""In room versions 1 and 2, events cite a missing parent with its hash, as Synapse's do. A user is
banned, and then other events are written under the missing IDs.
"""

from hashlib import sha256

import orjson
import pytest
from msgspec.structs import replace

from cairn.protocol.hashes import reference_bytes
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.gaps import cited_hashes
from cairn.rooms.model import Verdict
from cairn.rooms.repair import old_verdicts
from tests.rigs.basics import b64
from tests.rooms.room_rig import ADA, Branch, receive
from tests.rooms.test_closing_gaps import EVE, TROLL, across, fill, peopled
from tests.rooms.test_lifts_keep_users_silenced import strand
from tests.rooms.test_link_behind_a_cut import verdicts

WAYS = pytest.mark.parametrize("way", ["pushed", "scrollback"])
TRUE_OR_FALSE = pytest.mark.parametrize(
    ("is_true", "expected"), [(True, Verdict.ACCEPTED), (False, Verdict.SOFT_FAILED)]
)


def changed(event, **fields):
    return replace(event, json=orjson.dumps(event.pdu() | fields))


def child_of(room, parent):
    branch = Branch(room)
    branch.parents, branch.depth = [parent.event_id], parent.depth
    digest = sha256(reference_bytes(parent.pdu(), room.version)).digest()
    return changed(branch.say(EVE), prev_events=[[parent.event_id, {"sha256": b64(digest)}]])


def under_id_of(original, event):
    return replace(changed(event, event_id=original.event_id), event_id=original.event_id)


def twins(room):
    true = Branch(room).say(TROLL, "before the ban")
    return true, under_id_of(true, Branch(room).say(TROLL, "after it"))


def ban_after_gap(room, missing):
    across(room, child_of(room, missing), room.current)
    receive(room, Branch(room).member(TROLL, "ban", ADA))


@WAYS
@TRUE_OR_FALSE
@pytest.mark.parametrize("version", ["1", "2"])
def test_only_the_cited_parent_is_shown(on_shard, version, way, is_true, expected):
    def check(shard):
        true, false = twins(room := peopled(shard, version))
        ban_after_gap(room, true)
        fill(room, way, true if is_true else false)
        assert verdicts(room, true) == {expected}

    on_shard(check)


@WAYS
@TRUE_OR_FALSE
def test_only_the_cited_grandparent_is_shown(on_shard, way, is_true, expected):
    def check(shard):
        true, false = twins(room := peopled(shard, "2"))
        ban_after_gap(room, parent := child_of(room, true))
        fill(room, way, true if is_true else false, parent)
        assert verdicts(room, true) == {expected}
        assert verdicts(room, parent) == {Verdict.ACCEPTED}

    on_shard(check)


@WAYS
@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_members_false_parent_excuses_no_ancestor(on_shard, monkeypatch, way, is_upgraded):
    def check(shard):
        true = Branch(room := peopled(shard, "2")).say(EVE)
        said, before = Branch(room).say(TROLL), room.current
        false = under_id_of(true, child_of(room, said))
        ban_after_gap(room, true)
        with monkeypatch.context() as old:
            if is_upgraded:
                old.setattr(cited_hashes, "compare", lambda *_: None)
            across(room, false, before)
        if is_upgraded:
            room.head.has_old_verdicts = True
            old_verdicts.judge_again(room)
        fill(room, way, said)
        assert verdicts(room, said) == {Verdict.SOFT_FAILED}

    on_shard(check)


@TRUE_OR_FALSE
def test_the_hash_outlives_a_cut(on_shard, is_true, expected):
    def check(shard):
        true, false = twins(room := peopled(shard, "2"))
        ban_after_gap(room, true)
        compact_room(shard, room.room_id, 0)
        receive(room, true if is_true else false)
        assert verdicts(room, true) == {expected}

    on_shard(check)


def test_a_false_parent_is_not_shown_ahead_of_its_verdict(on_shard):
    def check(shard):
        true = (branch := Branch(room := peopled(shard, "2"))).say(TROLL)
        branch.parents = ["$lost:evil.test"]
        ban_after_gap(room, true)
        with room.writing():
            assert not strand(room, under_id_of(true, branch.say(TROLL, "after the ban")))

    on_shard(check)
