from functools import partial
from itertools import count

from cairn.cluster.sealed import settle, usage
from cairn.cluster.shard.ages import stamp_ms
from cairn.protocol.signing import SigningKey, verify_json
from cairn.rooms.answers import compacted_answer, sign_answer
from cairn.rooms.compaction import expiry, operations
from cairn.rooms.compaction.digest import StateDigest
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.model import START, Compacted, Found, Missing, Unknown
from cairn.rooms.registry import find_event, require_room, room_ids
from cairn.rooms.store import checkpoints, schema
from cairn.runtime.clock import now_ms
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import (
    Branch,
    crash_at_pause,
    new_room,
    receive,
    say,
    state_ids,
    whole_timeline,
)


def chat(shard, messages=100, name="a"):
    room = new_room(shard, name=name)
    return room, [say(room, str(number)) for number in range(messages)]


def only_room(shard):
    return require_room(shard, *room_ids(shard))


def kinds(room, entries):
    return [type(room.lookup(entry.event.event_id)) for entry in entries]


def test_a_cut_keeps_the_newest_and_the_boundary_layer(on_shard):
    def work(shard):
        room, said = chat(shard)
        assert compact_room(shard, room.room_id, 10, dry_run=True).events == 94
        assert room.checkpoint is None
        checkpoint = compact_room(shard, room.room_id, 10).checkpoint
        assert checkpoint.extremities == (said[89].event.event_id,)
        assert whole_timeline(room)[0] == said[90:]
        assert kinds(room, said) == [Compacted] * 87 + [Found] * 13
        assert room.timeline(START, 1, backwards=False).cut == checkpoint
        assert room.timeline(said[90].cursor, 1, backwards=False).cut is None
        assert compact_room(shard, room.room_id, 10).checkpoint is None
        assert compact_room(shard, room.room_id, before_ms=now_ms() - 60_000).checkpoint is None

    on_shard(work)


def test_pins_and_parents_of_late_children_stay_until_they_are_not_needed(on_shard):
    def work(shard):
        room, said = chat(shard, 300)
        receive(room, Branch(room, said[5]).say())
        [say(room) for _ in range(5)]
        room.pin([said[20].event.event_id], for_s=60)
        room.pin([said[30].event.event_id], for_s=0)
        compact_room(shard, room.room_id, 100)
        held = [at for at, kind in enumerate(kinds(room, said[:200])) if kind is Found]
        assert held == [5, 18, 19, 20]
        compact_room(shard, room.room_id)
        assert kinds(room, [said[5], said[20]]) == [Compacted, Found]

    on_shard(work)


def test_the_answer_is_signed_and_never_claims_an_invented_id(on_shard):
    def work(shard):
        room, said = chat(shard)
        first = compact_room(shard, room.room_id, 50).checkpoint
        second = compact_room(shard, room.room_id).checkpoint
        assert second.previous == checkpoints.hash_of(first)
        name, key = said[0].event.event_id, SigningKey.generate("cairn.test")
        found_in, found = find_event(shard, name)
        assert (found_in, found.checkpoint) == (room, first)
        answer = sign_answer(compacted_answer(None, name, found), key)
        assert (answer["status"], answer["event_id"]) == ("compacted", name)
        for signed in (answer, answer["checkpoint"]):
            assert verify_json(signed, "cairn.test", key.key_id, key.public_key)
        assert compacted_answer(room.room_id, "$invented", room.lookup("$invented")) is None
        assert new_room(shard, name="b").lookup(name) == Unknown()

    on_shard(work)


def test_the_paged_state_gives_the_digest(on_shard):
    def work(shard):
        room = new_room(shard)
        branch = Branch(room)
        receive(room, *(branch.member(f"@u{number}:b.test") for number in range(20)))
        checkpoint = compact_room(shard, room.room_id).checkpoint
        receive(room, *(branch.member(f"@u{number}:b.test", "leave") for number in range(9)))
        digest, after = StateDigest(), None
        while page := operations.checkpoint_state(shard, room.room_id, 1, after, 7):
            after = page[-1][0]
            for _, event_id in page:
                digest.add(event_id)
        assert (digest.finish(), digest.count) == (checkpoint.state_digest, 24)

    on_shard(work)


def test_expired_anchors_give_back_their_space_and_say_so(on_shard, monkeypatch):
    def work(shard):
        room, said = chat(shard)
        late, state = Branch(room, said[3]).say(), state_ids(room)
        compact_room(shard, room.room_id, 10)
        assert operations.expire_anchors(shard, room.room_id, now_ms() - 60_000) == 0
        stopped_ms = stamp_ms(shard)  # Otherwise the millisecond could pass during the operation.
        monkeypatch.setattr(expiry, "stamp_ms", lambda _: stopped_ms)
        assert operations.expire_anchors(shard, room.room_id, now_ms() + 1) == 91
        assert room.lookup(said[0].event.event_id) == Unknown(True, room.checkpoint)
        assert find_event(shard, "$invented") == (None, Unknown(True))
        assert receive(room, late) == [Missing([said[3].event.event_id], [])]
        operations.reclaim_anchors(shard, 0)
        assert usage(shard)["anchors"].sealed_rows == 4 + 13
        assert state_ids(room) == state

    def after_reopening(shard):
        room = only_room(shard)
        say(room)
        assert compact_room(shard, room.room_id).events == 11
        assert verify_room(shard, room.room_id, True).problems == []

    on_shard(work, after_reopening)


def test_verify_notices_damage(on_shard):
    def work(shard):
        room, _ = chat(shard)
        compact_room(shard, room.room_id, 10)
        key = room.events.key(room.state_number(("m.room.join_rules", "")))
        body = schema.AUTH_EVENTS.get(shard, key)
        schema.AUTH_EVENTS.put(shard, key, body.replace(b"public", b"invite"))
        schema.MESSAGES.delete(shard, room.events.key(100))
        problems = " ".join(verify_room(shard, room.room_id).problems)
        assert "digest in checkpoint 1" in problems
        assert "body of event 100" in problems

    on_shard(work)


async def test_a_crash_at_any_step_of_a_cut_resumes(tmp_path):
    def prepare(name, shard):
        room, said = chat(shard, 12, name)
        return room.room_id, said

    def check(room_id, said, shard):
        room = require_room(shard, room_id)
        assert whole_timeline(room)[0][-2:] == said[-2:]
        assert Unknown not in kinds(room, said)
        compact_room(shard, room_id, 2)
        assert kinds(room, said) == [Compacted] * 7 + [Found] * 5
        assert list(schema.MESSAGES.under(shard, room.prefix))[2:] == []
        assert (room.checkpoint.number, verify_room(shard, room_id).problems) == (1, [])

    async with LocalCluster(tmp_path, shards=1) as local:
        for number in count():
            room_id, said = await local.on_shard(0, partial(prepare, str(number)))
            cut = partial(compact_room, room_id=room_id, keep_newest=2)
            has_ended = await local.on_shard(0, partial(crash_at_pause, number, cut))
            await local.reopen(0)
            await local.on_shard(0, partial(check, room_id, said))
            if has_ended:
                break
    assert number > 10


def test_a_cut_frees_sealed_bodies(on_shard):
    def work(shard):
        room, _ = chat(shard, 500)
        settle(shard)
        assert usage(shard)["messages"].sealed_rows == 500
        compact_room(shard, room.room_id)
        settle(shard)
        assert usage(shard)["messages"].sealed_bytes == 0

    on_shard(work)
