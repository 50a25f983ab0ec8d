"""A write that fails half way commits nothing, and no event can keep closing its shard."""

from contextlib import suppress
from functools import partial

import pytest

from cairn.accounts.device_lists import device_changed
from cairn.cluster.shard import shard as shards
from cairn.federation.receive.shard.receiving import receive_events
from cairn.protocol.errors import MatrixError, forbidden
from cairn.protocol.events import redact_event
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.ephemeral import companions
from cairn.rooms.intake import ingest
from cairn.rooms.model import Unknown, Verdict
from cairn.rooms.registry import open_room
from cairn.rooms.store.indexing import INDEXERS
from cairn.rooms.store.schema import PINS
from cairn.rooms.write import failures
from cairn.runtime.errors import Unavailable
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say, whole_timeline


@pytest.fixture
def plant(monkeypatch):
    """Adds an indexer that fails on any message that says "bad"."""
    monkeypatch.setattr(INDEXERS.event_added, "indexers", list(INDEXERS.event_added.indexers))
    failures.failures.clear()

    def add(error, writes):
        def indexer(room, entry):
            if entry.event.content.get("body") == "bad":
                if writes:
                    PINS.put(room.shard, b"half done", b"")
                raise error

        INDEXERS.event_added.indexers.insert(0, indexer)

    yield add
    failures.failures.clear()


def bodies(room):
    return [body for each in whole_timeline(room)[0] if (body := each.event.content.get("body"))]


async def closes_the_shard(local, work):
    shard = await local.on_shard(0, lambda shard: shard)
    with pytest.raises(Unavailable):
        await shard.run(lambda: work(shard))
    assert not shard.is_open


@pytest.mark.parametrize("error", [forbidden("No"), KeyError("body")])
@pytest.mark.parametrize("writes", [False, True])
async def test_a_write_whose_indexer_fails_commits_nothing(tmp_path, plant, error, writes):
    plant(error, writes)
    async with LocalCluster(tmp_path, shards=1) as local:
        room_id = await local.on_shard(0, lambda shard: new_room(shard).room_id)
        bad = await local.on_shard(0, lambda s: Branch(open_room(s, room_id)).say(body="bad"))
        for _ in range(failures.ATTEMPTS):
            await closes_the_shard(local, lambda shard: receive(open_room(shard, room_id), bad))

        def check(shard):
            room = open_room(shard, room_id)
            (outcome,) = receive(room, bad)
            assert (outcome.verdict, outcome.number) == (Verdict.REJECTED, 0)
            with pytest.raises(MatrixError) as refusal:
                say(room, "bad")
            assert refusal.value.status == 500
            say(room, "good")
            assert isinstance(room.lookup(bad.event_id), Unknown)
            assert (bodies(room), PINS.get(shard, b"half done")) == (["good"], None)
            assert verify_room(shard, room_id).problems == []

        await local.on_shard(0, check)


async def test_a_passing_fault_never_gets_an_event_refused(tmp_path, plant):
    plant(Unavailable("The vault is away"), writes=False)
    async with LocalCluster(tmp_path, shards=1) as local:
        room_id = await local.on_shard(0, lambda shard: new_room(shard).room_id)
        for _ in range(failures.ATTEMPTS + 1):
            await closes_the_shard(local, lambda shard: say(open_room(shard, room_id), "bad"))
        del INDEXERS.event_added.indexers[0]
        await local.on_shard(0, lambda shard: say(open_room(shard, room_id), "bad"))
        assert await local.on_shard(0, lambda shard: bodies(open_room(shard, room_id))) == ["bad"]


@pytest.fixture
def small_steps(monkeypatch):
    monkeypatch.setattr(shards, "CROWDED_BYTES", 64 << 10)
    monkeypatch.setattr(shards, "MAX_STEP_BYTES", 64 << 10)
    yield
    failures.failures.clear()


async def test_a_room_with_many_invitees_can_outgrow_device_tracking(tmp_path, small_steps):
    def fill(shard):
        branch = Branch(room := new_room(shard))
        receive(room, *(branch.member(f"@{n:0230}:far.test", "invite", ADA) for n in range(400)))
        for number in range(companions.SMALL_ROOM_MEMBERS):
            receive(room, branch.member(f"@member{number}:far.test"))
        return room

    def is_tracked(shard):
        return companions.everyone_tracked(room, has_left=True), companions.shared_rooms(shard, ADA)

    async with LocalCluster(tmp_path, shards=1) as local:
        room = await local.on_shard(0, fill)
        await eventually(lambda: local.on_shard(0, lambda shard: is_tracked(shard) == ([], [])))
        assert room.shard.is_open


async def test_a_device_change_reaches_any_number_of_rooms(tmp_path, small_steps, monkeypatch):
    monkeypatch.setattr(companions, "ROOMS_PER_STEP", 100)

    def change(shard):
        for number in range(600):
            companions.set_shared(shard, ADA, f"!{number:0230}:far.test", True)
            shard.pause()
        since = shard.position
        device_changed(shard, ADA, "PHONE", {})
        return since

    async with LocalCluster(tmp_path, shards=1) as local:
        room = await local.on_shard(0, new_room)
        since = await local.on_shard(0, change)

        def is_noted(shard):
            return companions.device_changes(room, since, shard.position)

        await eventually(lambda: local.on_shard(0, is_noted))


@pytest.mark.parametrize("fault", ["writes too much", "fails before it is stored"])
async def test_any_event_that_closes_the_shard_is_refused_in_the_end(
    tmp_path, small_steps, monkeypatch, fault
):
    def write_too_much(room, entry):
        PINS.put(room.shard, b"too much", bytes(256 << 10))

    def fail(room, *_):
        PINS.put(room.shard, b"half done", b"")
        raise KeyError("state")

    async with LocalCluster(tmp_path, shards=1) as local:
        room_id = await local.on_shard(0, lambda shard: new_room(shard).room_id)
        bad = await local.on_shard(0, lambda s: Branch(open_room(s, room_id)).say(body="bad"))
        if fault == "writes too much":
            monkeypatch.setattr(INDEXERS.event_added, "indexers", [write_too_much])
        else:
            monkeypatch.setattr(ingest, "admit", fail)
        for _ in range(failures.ATTEMPTS):
            shard = await local.on_shard(0, lambda shard: shard)
            with pytest.raises((Unavailable, KeyError)):
                await shard.run(partial(receive_events, shard, 0, "far.test", [bad]))
            assert not shard.is_open
        errors = await local.on_shard(0, lambda s: receive_events(s, 0, "far.test", [bad]))
        assert errors == {bad.event_id: failures.REASON}


def a_cut(room):
    say(room)
    return lambda shard: compact_room(shard, room.room_id)


def a_copy_with_its_content(room):
    whole = Branch(room).say()
    receive(room, redact_event(whole, room.version))
    return lambda shard: receive_events(shard, 0, "far.test", [whole])


def a_link_that_moves_an_ancestor(room):
    branch, state = Branch(room), room.current
    first, link, last = (branch.say(body=body) for body in "abc")
    with room.writing():
        room.receive(last, {link.event_id: state})
        room.receive(first)
    return lambda shard: receive_events(shard, 0, "far.test", [link])


@pytest.mark.parametrize(
    ("change", "prepare"),
    [
        ("cut", a_cut),
        ("redacted", a_copy_with_its_content),
        ("moved", a_link_that_moves_an_ancestor),
    ],
)
async def test_no_other_change_keeps_closing_the_shard(
    tmp_path, plant, monkeypatch, change, prepare
):
    async with LocalCluster(tmp_path, shards=1) as local:
        room = await local.on_shard(0, new_room)
        work = await local.on_shard(0, lambda _: prepare(room))
        monkeypatch.setattr(getattr(INDEXERS, change), "indexers", [lambda *_: {}["bug"]])
        for attempt in range(failures.ATTEMPTS + 1):
            shard = await local.on_shard(0, lambda shard: shard)
            with suppress(Unavailable, KeyError, MatrixError):
                await shard.run(partial(work, shard))
            assert shard.is_open == (attempt == failures.ATTEMPTS)
        await local.on_shard(0, lambda shard: say(open_room(shard, room.room_id), "good"))
        assert (await local.call(verify_room, room.room_id)).problems == []
