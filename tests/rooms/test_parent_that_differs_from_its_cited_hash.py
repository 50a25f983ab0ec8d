"""In room versions 1 and 2, events cite a missing parent with its hash, as Synapse's do. A user is
banned, and then other events are written under the missing IDs.
"""

import random
from hashlib import sha256

import orjson
import pytest
from msgspec.structs import replace

from cairn.federation.fetch.shard.stranding import judge_stranded
from cairn.protocol.hashes import reference_bytes
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.gaps import cited_hashes
from cairn.rooms.model import Verdict
from cairn.rooms.repair import old_verdicts
from tests.rigs.basics import b64
from tests.rooms.room_rig import ADA, Branch, receive
from tests.rooms.test_closing_gaps import EVE, LEVELS, TROLL, across, fill, peopled
from tests.rooms.test_lifts_keep_users_silenced import strand
from tests.rooms.test_link_behind_a_cut import verdicts

WAYS = pytest.mark.parametrize("way", ["pushed", "scrollback"])
TRUE_OR_FALSE = pytest.mark.parametrize(
    ("is_true", "expected"), [(True, Verdict.ACCEPTED), (False, Verdict.SOFT_FAILED)]
)


def changed(event, **fields):
    return replace(event, json=orjson.dumps(event.pdu() | fields))


def citing(room, event, parents):
    digests = (sha256(reference_bytes(each.pdu(), room.version)).digest() for each in parents)
    pairs = zip(parents, digests, strict=True)
    return changed(event, prev_events=[[each.event_id, {"sha256": b64(d)}] for each, d in pairs])


def child_of(room, parent):
    branch = Branch(room)
    branch.parents, branch.depth = [parent.event_id], parent.depth
    return citing(room, branch.say(EVE), [parent])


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


def forge(shard, seed):
    """After a ban, kick or muting, a late graph is mixed with new events, some under its IDs."""
    chance, room = random.Random(seed), peopled(shard, "12"[seed % 2], f"{seed}")
    branch, before = Branch(room), room.current
    events = [room.entry(room.last_number).event]

    def write(body):
        among = events[-chance.choice([1, 2, 20]) :]
        parents = {each.event_id: each for each in chance.choices(among, k=chance.choice([1, 2]))}
        branch.parents = list(parents)
        return citing(room, branch.say(chance.choice([EVE, TROLL]), body), parents.values())

    for _ in range(6):
        events.append(write("before"))
    old = events[1:]
    for child in [child_of(room, each) for each in (old[-1], chance.choice(old))]:
        across(room, child, before)
    if seed % 3:
        receive(room, Branch(room).member(TROLL, "ban" if seed % 3 == 1 else "leave", ADA))
    else:
        receive(room, Branch(room).event(ADA, LEVELS, {"users": {ADA: 100, TROLL: -1}}, ""))
    for original in chance.sample(old, len(old)):
        event = write("after")
        is_forged = chance.random() < 0.6 and original.event_id not in event.prev_events
        events.append(under_id_of(original, event) if is_forged else event)
    late = events[1:]
    for event in [*chance.sample(late, len(late)), *late]:
        page = [event, *chance.sample(late, chance.randrange(4))]
        with room.writing():
            if chance.random() < 0.4:
                room.backfill(page, dict.fromkeys(room.missing_for(page).parents, before))
            given = dict.fromkeys(room.missing_for([event]).parents, before)
            if not (given and chance.random() < 0.3 and strand(room, event)):
                room.receive(event, given)
        judge_stranded(shard)
        records = filter(None, (room.events.find(each.event_id) for each in late))
        for entry in filter(None, (room.entry(record.number) for record in records)):
            if entry.event.sender == TROLL and entry.verdict is Verdict.ACCEPTED:
                assert entry.event.pdu()["content"]["body"] == "before", seed
        if chance.random() < 0.15:
            compact_room(shard, room.room_id, chance.randrange(3))


def test_nothing_written_after_a_ban_is_shown_in_any_graph(on_shard):
    on_shard(lambda shard: [forge(shard, seed) for seed in range(30)])
