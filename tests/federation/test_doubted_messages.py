"""Past the anchor horizon, other servers' history tells an overtaken message from an old one."""

import asyncio
from copy import copy
from types import SimpleNamespace

import pytest

from cairn.cluster.budget.reservations import Ledger
from cairn.cluster.shard.budget_classes import INBOX
from cairn.cluster.shard.level import LEVEL, take_up_level
from cairn.federation.fetch.front import doubts, walks
from cairn.federation.receive.shard.receiving import receive_events
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.gaps import last_heard
from cairn.rooms.gaps.doubts import note
from cairn.rooms.model import ACCEPTED
from cairn.rooms.store.doubted import ASKED, DOUBTED
from cairn.runtime.errors import Unavailable
from tests.federation.hosted import found_room, say
from tests.federation.scenes import bodies, text
from tests.federation.test_past_the_horizon import expire_now
from tests.federation.test_serving_history import compact
from tests.rigs.peer_history import PeerHistory
from tests.rigs.time_passing import expire_all, pass_time
from tests.rigs.waiting import eventually
from tests.rooms import test_room_expired_history as story
from tests.rooms.room_rig import ADA, Branch, receive, whole_timeline
from tests.rooms.test_room_expired_history import BOB, CAROL, drop_hashes, shared_room, walk_back


@pytest.fixture
async def peer(tmp_path, monkeypatch):
    drop_hashes(monkeypatch)
    async with PeerHistory.running(tmp_path, monkeypatch) as peer:
        yield peer


async def settle(peer, room_id):
    asked_ms = await peer.local.on_shard(0, lambda shard: ASKED.get(shard, room_id) or 0)
    await peer.run(doubts.settle, room_id, asked_ms.to_bytes(8))


async def shown_after(peer, tell):
    """`tell` gives the room, and may add to what the peer has."""

    def shown(shard):
        assert verify_room(shard, room.room_id).problems == []
        assert not any(DOUBTED.under(shard))
        said = (entry.event.content.get("body") for entry in whole_timeline(room)[0])
        return [body for body in said if body not in (None, "new")]

    room = await peer.local.on_shard(0, tell)
    await settle(peer, room.room_id)
    return await peer.local.on_shard(0, shown)


@pytest.mark.parametrize("version", ["1", "12"])
async def test_only_the_one_that_was_never_here_is_shown(peer, version):
    def tell(shard):
        room, branch = shared_room(shard, version)
        held = copy(branch).say(BOB, "held")
        receive(room, *(later := [branch.say(BOB, str(n)) for n in range(600)]))
        peer.expire(room)
        receive_events(shard, 0, "far.test", [held, *later[:40]])
        assert story.bodies(room) == ["new"]
        return room

    assert await shown_after(peer, tell) == ["held"]


@pytest.mark.parametrize("case", ["nothing", "no inbox", "left"])
async def test_no_age_drops_it(peer, monkeypatch, case):
    def tell(shard):
        room, branch = shared_room(shard)
        held = copy(branch).say(BOB, "held")
        receive(room, branch.say(BOB), branch.say(BOB))
        peer.expire(room)
        receive_events(shard, 0, "far.test", [held])
        if case == "no inbox":
            monkeypatch.setattr(shard.local(Ledger).accounts[INBOX], "own_part", 0)
        if case == "left":
            receive(room, Branch(room).member(ADA, "leave"))
        pass_time(monkeypatch, 400 * 86_400)
        expire_all(shard)
        assert any(DOUBTED.under(shard))
        if case == "left":
            receive(room, Branch(room).member(ADA))
        return room

    assert await shown_after(peer, tell) == ["held"]


async def test_a_cut_takes_one_whose_event_a_crash_kept_from_being_stored(peer):
    def tell(shard):
        room, branch = shared_room(shard)
        note(room, SimpleNamespace(event=branch.say(BOB, "stray")), None)
        assert compact_room(shard, room.room_id).checkpoint and any(DOUBTED.under(shard))
        peer.compact(room)
        assert not any(DOUBTED.under(shard))

    await peer.local.on_shard(0, tell)


@pytest.mark.parametrize("way", ["walking back", "backfill"])
async def test_so_are_fetched_ones_that_precede_a_cut_which_kept_no_figures(peer, monkeypatch, way):
    def tell(shard):
        room, branch = shared_room(shard)
        receive(room, heard := branch.say(BOB, "heard"))
        missed = [branch.say(BOB, f"missed {n}") for n in range(3)]
        peer.expire(room)
        late = branch.say(CAROL, "late")
        if way == "backfill":
            with room.writing():
                room.receive(late, {missed[-1].event_id: room.current})
                room.backfill([heard, *missed])
        else:
            walk_back(room, [heard, *missed], late)
        return room

    monkeypatch.setattr(last_heard, "note_cut", lambda *_: None)
    assert await shown_after(peer, tell) == ["missed 0", "missed 1", "missed 2", "late"]


async def test_so_is_what_lay_behind_a_gap(peer):
    def tell(shard):
        room, branch = shared_room(shard)
        peer.hold(*(missed := [branch.say(BOB, f"missed {n}") for n in range(2)]))
        with room.writing():
            room.receive(branch.say(BOB, "child"), {missed[-1].event_id: room.current})
        peer.expire(room)
        receive_events(shard, 0, "far.test", missed[:1])
        return room

    assert await shown_after(peer, tell) == ["missed 0"]


@pytest.mark.parametrize("is_banned", [False, True])
async def test_a_gap_that_a_late_child_opened_does_not_bring_its_parent_back(peer, is_banned):
    def tell(shard):
        room, branch = shared_room(shard)
        receive(room, old := branch.say(BOB, "old"))
        peer.expire(room)
        with room.writing():
            then = room.current
            if is_banned:
                room.send(ADA, "m.room.member", {"membership": "ban"}, CAROL)
            room.receive(branch.say(CAROL, "late"), {old.event_id: then})
        peer.expire(room)
        receive_events(shard, 0, "far.test", [old])
        return room

    assert await shown_after(peer, tell) == []


async def test_nor_does_a_gap_that_was_closed_and_has_opened_again(peer):
    def tell(shard):
        room, branch = shared_room(shard)
        parent, then = branch.say(BOB, "parent"), room.current
        with room.writing():
            room.receive(child := copy(branch).say(BOB, "child"), {parent.event_id: then})
        peer.compact(room)
        peer.hold(parent)
        receive(room, parent)
        for _ in range(2):
            peer.expire(room)
        with room.writing():
            room.receive(branch.say(CAROL, "late"), {parent.event_id: then})
        assert room.events.find(child.event_id) is None
        receive_events(shard, 0, "far.test", [parent])
        return room

    assert await shown_after(peer, tell) == ["late"]


async def test_nor_does_one_return_that_was_shown_behind_no_extremity(peer):
    """Such is the overtaken one itself, once it has been shown."""

    def tell(shard):
        room, branch = shared_room(shard)
        held.append(copy(branch).say(BOB, "held"))
        receive(room, branch.say(BOB), branch.say(BOB))
        peer.expire(room)
        receive_events(shard, 0, "far.test", held)
        rooms.append(room)
        return room

    def repeat(shard):
        peer.expire(room := rooms[0])
        receive_events(shard, 0, "far.test", held)
        return room

    held, rooms = [], []
    assert await shown_after(peer, tell) == ["held"]
    assert await shown_after(peer, repeat) == []


@pytest.mark.parametrize("is_cut_again", [False, True])
async def test_nor_does_one_that_was_cut_before_loose_ends_were_listed(peer, is_cut_again):
    def tell(shard):
        LEVEL.put(shard, value=7)
        room, branch = shared_room(shard)
        loose, then = branch.say(BOB, "loose"), room.current
        with room.writing():
            room.send(ADA, "m.room.member", {"membership": "ban"}, CAROL)
            room.receive(branch.say(CAROL, "soft-failed"), {loose.event_id: then})
            room.backfill([loose])
        assert room.lookup(loose.event_id).entry.verdict is ACCEPTED
        peer.expire(room)
        take_up_level(shard)
        if not is_cut_again:
            receive_events(shard, 0, "far.test", [loose])
            return room
        receive(room, (branch := Branch(room)).member(BOB, displayname="Bob"))
        held = copy(branch).say(BOB, "held")
        for _ in range(2):
            receive(room, branch.say(BOB), branch.say(BOB))
            peer.expire(room)
            branch = Branch(room)
        receive_events(shard, 0, "far.test", [loose, held])
        return room

    assert await shown_after(peer, tell) == ["held"] * is_cut_again


@pytest.mark.parametrize("bar", ["redacted long ago", "redacted", "redacted meanwhile", "banned"])
async def test_what_a_room_with_no_cut_would_hide_stays_hidden(peer, bar):
    def tell(shard):
        room, branch = shared_room(shard)
        held = copy(branch).say(BOB, "held")
        receive(room, branch.say(BOB), branch.say(BOB))

        def redact_if(when):
            with room.writing():
                if bar == when:
                    redaction = {"redacts": held.event_id}
                    room.receive(Branch(room).event(BOB, "m.room.redaction", redaction))

        redact_if("redacted long ago")
        peer.expire(room)
        redact_if("redacted")
        with room.writing():
            if bar == "banned":
                room.send(ADA, "m.room.member", {"membership": "ban"}, BOB)
        receive_events(shard, 0, "far.test", [held])
        redact_if("redacted meanwhile")
        assert not any(DOUBTED.under(shard))
        assert held.event_id not in [entry.event.event_id for entry in whole_timeline(room)[0]]

    await peer.local.on_shard(0, tell)


async def test_it_waits_while_no_server_gives_that_history(peer, monkeypatch):
    def tell(shard):
        room, branch = shared_room(shard)
        held = copy(branch).say(BOB, "held")
        receive(room, old := branch.say(BOB, "old"), *(branch.say(BOB) for _ in range(150)))
        peer.expire(room)
        receive_events(shard, 0, "far.test", [held, old])
        return room, old

    monkeypatch.setattr(walks, "REST_S", 0)
    room, old = await peer.local.on_shard(0, tell)
    [child] = [each for each in peer.events.values() if old.event_id in each.prev_events]
    del peer.events[child.event_id]
    with pytest.raises(Unavailable):
        await settle(peer, room.room_id)
    assert await peer.local.on_shard(0, lambda _: story.bodies(room)) == ["new"]
    peer.hold(child)
    await peer.local.reopen(0)
    assert await shown_after(peer, lambda shard: peer.room(shard, room.room_id)) == ["held"]


async def test_one_that_cannot_be_settled_holds_up_no_newer_one(peer):
    def tell(shard):
        room, branch = shared_room(shard)
        receive(room, old := branch.say(BOB, "old"), withheld := branch.say(BOB))
        receive(room, *(branch.say(BOB) for _ in range(3)), branch.member(BOB, displayname="Bob"))
        held = copy(branch).say(BOB, "held")
        receive(room, branch.say(BOB), branch.say(BOB))
        peer.expire(room)
        del peer.events[withheld.event_id]
        receive_events(shard, 0, "far.test", [old, held])
        return room

    room = await peer.local.on_shard(0, tell)
    with pytest.raises(Unavailable):
        await settle(peer, room.room_id)
    assert await peer.local.on_shard(0, lambda _: story.bodies(room)) == ["new", "held"]


async def test_a_device_gets_it(cairn, peers, new_user):
    async def has_expired():
        await alice.send(room.id, text("new"))
        await compact(cairn, room.id, 1)
        await expire_now(cairn, room.id)
        reply = await alice.request("GET", f"/rooms/{room.id}/event/{later[590].id}")
        return b"unknown_or_expired" in reply.body

    async def is_shown():
        return (await bodies(alice, room.id))[-1] == "held"

    room = found_room(peers, peer := await peers.add_server())
    await (alice := await new_user(cairn)).join(room.id)
    held = room.build(peer.signer, peer.user("admin"), "m.room.message", text("held"))
    later = [say(room, peer, "admin", number) for number in range(600)]
    await peers.link(peer).send_all(later)
    await alice.wait_for_event(room.id, later[-1].id, 60)
    await eventually(has_expired, 60)
    await alice.sync(0)
    await peers.link(peer).send([later[0], held])
    await eventually(is_shown, 60)
    timeline = (await alice.sync(0))["rooms"]["join"][room.id]["timeline"]
    assert timeline["limited"] or held.id in str(timeline)
    assert await bodies(alice, room.id) == ["new", "held"]
    await asyncio.to_thread(cairn.run, "verify", "--room", room.id)
