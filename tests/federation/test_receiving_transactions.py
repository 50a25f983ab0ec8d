import copy
import dataclasses
from pathlib import Path

import orjson
import psutil
import pytest

from sim.matrix.signing import Signer
from sim.remote.federation import Federation
from sim.remote.history import HISTORY_ENDPOINTS, ROOM_READS
from sim.remote.link import Link
from sim.servers.ports import free_port
from sim.target import Target
from tests.federation.scenes import Scene, bodies, crash, text


@pytest.fixture
async def scene(cairn, peers, new_user):
    return await Scene.set(await new_user(cairn), peers)


async def put(link, pdus, edus=()):
    return await link.request("PUT", "/v1/send/raw", {"pdus": pdus, "edus": edus})


async def test_events_arrive_once_however_often_they_are_sent(scene):
    events = [scene.say(n) for n in range(60)]
    assert await scene.link.send_all(events) == {}
    assert await scene.link.send(events[:50][::-1]) == {}
    assert await bodies(scene.alice, scene.room.id) == [str(n) for n in range(60)]


async def test_bad_events_do_not_harm_their_neighbours(scene):
    tips = list(scene.room.tips.values())
    forged, crowded, floating, nested = (copy.deepcopy(scene.say(n, tips).pdu) for n in "abcd")
    forged["depth"] += 1
    crowded["prev_events"] *= 21
    floating["content"]["body"] = 1.5
    nested["content"]["body"] = orjson.loads("[" * 200 + "]" * 200)
    elsewhere = forged | {"room_id": "!nowhere:example.org"}
    good = scene.say("good", tips)
    junk = [None, 7, {}, {"room_id": 1}, {"room_id": scene.room.id}]
    pdus = [forged, crowded, *junk, good.pdu, floating, nested, elsewhere]
    results = (await put(scene.link, pdus, [7, {"edu_type": []}])).ok()["pdus"]
    assert results.pop(good.id) == {}
    assert len(results) == 2 and all("error" in result for result in results.values())
    assert await bodies(scene.alice, scene.room.id) == ["good"]


async def test_an_altered_event_is_stored_redacted(scene):
    event = scene.say("honest")
    (await put(scene.link, [event.pdu | {"content": text("altered")}])).ok()
    assert (await scene.alice.wait_for_event(scene.room.id, event.id))["content"] == {}


async def test_oversized_and_unsigned_transactions_are_refused(scene, peers):
    assert (await put(scene.link, [scene.say(0).pdu] * 51)).status == 400
    impostor = Link(Signer(scene.peer.name, seed=99), scene.link.target, peers.room)
    assert (await put(impostor, [])).status == 401
    impostor.close()


async def test_a_signature_covers_a_question_mark_with_no_query(scene):
    transaction = {"origin": scene.peer.name, "origin_server_ts": 1, "pdus": []}
    assert (await scene.link.request("PUT", "/v1/send/bare?", transaction)).status == 200


async def test_a_large_transaction_is_taken_in_parts(scene):
    events = [scene.say(f"{number:02}" * 20_000) for number in range(50)]
    message = {scene.alice.user_id: {"*": {"n": 1}}}
    content = {"sender": scene.bob, "type": "t", "message_id": "m", "messages": message}
    edus = [{"edu_type": "m.direct_to_device", "content": content}]
    assert await scene.link.send(events, edus) == {}
    assert await bodies(scene.alice, scene.room.id) == [e.pdu["content"]["body"] for e in events]
    assert (await scene.alice.sync(0))["to_device"]["events"][0]["content"] == {"n": 1}
    assert (await put(scene.link, [events[0].pdu] * 51)).status == 400


async def test_a_signed_transaction_of_empty_objects_takes_little_memory(
    start_cairn, authority, new_user
):
    cairn = start_cairn()

    def peak_bytes():
        statuses = (Path(f"/proc/{p.pid}/status").read_text() for p in fronts)
        return sum(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) << 10

    with Federation(authority.issue(), Target.of(cairn)) as peers:
        scene = await Scene.set(await new_user(cairn), peers)
        family = psutil.Process(cairn.status()["nodes"][0]["pid"]).children(recursive=True)
        fronts = [process for process in family if "front_worker" in process.cmdline()[-1]]
        before, junk = peak_bytes(), {"edu_type": "m.typing", "content": {"a": [{}] * 40_000}}
        (await put(scene.link, [], [junk] * 100)).ok()
        assert 0 < peak_bytes() - before < 150 << 20


async def test_an_acl_shuts_a_server_out(cairn, peers, new_user):
    scene = await Scene.set(await new_user(cairn), peers, name=f"localhost:{free_port()}")
    event = scene.say("too late")
    await scene.alice.set_state(scene.room.id, "m.room.server_acl", {"allow": ["*"]})
    assert (await scene.link.read("state_ids", scene.room.id, event_id=event.parents[0])).ok()
    acl = {"allow": ["*"], "deny": ["local*"]}
    await scene.alice.set_state(scene.room.id, "m.room.server_acl", acl)
    assert "ACL" in (await scene.link.send([event]))[event.id]
    assert (await scene.link.read("backfill", scene.room.id, v=event.id, limit=5)).status == 403


async def test_an_event_waits_for_a_parent_that_comes_later(scene):
    scene.peer.refused = set(HISTORY_ENDPOINTS)
    first, second, third = (scene.say(n) for n in range(3))
    for event in (third, second, first):
        assert await scene.link.send([event]) == {}
    assert await bodies(scene.alice, scene.room.id) == ["0", "1", "2"]


@pytest.mark.parametrize("refused", [(), ("get_missing_events",)])
async def test_a_gap_is_closed_by_walking_back(scene, peers, refused):
    scene.peer.refused = {"state", "state_ids", *refused}
    count = 30 if refused else 3000
    events = [scene.join(f"m{n}") if n % 10 == 0 else scene.say(n) for n in range(count)]
    assert await scene.link.send(events[-1:]) == {}
    await scene.alice.wait_for_event(scene.room.id, events[-1].id)
    assert await bodies(scene.alice, scene.room.id) == [str(n) for n in range(count) if n % 10]
    assert await scene.alice.state(scene.room.id) == {k: e.id for k, e in scene.room.state.items()}
    assert peers.commons.requests["get_missing_events"] < 40


async def test_a_peer_that_gives_few_missing_events_is_asked_for_history(scene, peers, monkeypatch):
    generous = ROOM_READS["get_missing_events"]

    def like_synapse(read):
        return generous(dataclasses.replace(read, body=read.body | {"limit": 20}))

    monkeypatch.setitem(ROOM_READS, "get_missing_events", like_synapse)
    events = [scene.say(n) for n in range(500)]
    assert await scene.link.send(events[-1:]) == {}
    await scene.alice.wait_for_event(scene.room.id, events[-1].id)
    assert await bodies(scene.alice, scene.room.id) == [str(n) for n in range(500)]
    assert peers.commons.requests["get_missing_events"] == 2


async def test_a_forged_parent_does_not_hold_up_its_descendants(scene, peers):
    carol = scene.join("carol")
    impostor = Signer(scene.peer.name)
    impostor.signature = Signer(scene.peer.name, seed=5).signature
    scene.room.add(impostor, scene.bob, "m.room.message", text("forged"))
    last = scene.say("last")
    assert await scene.link.send([last]) == {}
    await scene.alice.wait_for_event(scene.room.id, last.id)
    assert await bodies(scene.alice, scene.room.id) == ["last"]
    assert carol.state_key in await scene.alice.state(scene.room.id)


async def test_an_event_waits_for_the_keys_of_a_server_that_is_down(scene, peers):
    other = await peers.add_server()
    peers.kill(other)
    carol, content = other.user("carol"), {"membership": "join"}
    neighbour = scene.say("neighbour")
    join = scene.room.add(other.signer, carol, "m.room.member", content, carol)
    assert await scene.link.send([join, neighbour]) == {}
    assert await bodies(scene.alice, scene.room.id) == ["neighbour"]
    await peers.revive(other)
    await scene.alice.wait_for_event(scene.room.id, join.id)


async def test_the_inbox_outlives_a_crash(start_cairn, authority, new_user):
    cairn = start_cairn()
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        scene = await Scene.set(await new_user(cairn), peers)
        scene.peer.refused = set(HISTORY_ENDPOINTS)
        events = [scene.say(n) for n in range(3)]
        assert await scene.link.send(events[-1:]) == {}
        crash(cairn)
        scene.peer.refused = set()
        await scene.alice.wait_for_event(scene.room.id, events[-1].id)
        assert await bodies(scene.alice, scene.room.id) == ["0", "1", "2"]
