"""What a server can make us keep with events that are of no use to the room."""

import asyncio
import base64
import os
from types import SimpleNamespace

import pytest

from sim.matrix.signing import Signer
from sim.remote.history import HISTORY_ENDPOINTS
from sim.wire.client import RefusedError
from tests.federation.scenes import Scene, bodies, text
from tests.rigs.cairn import running_cairn
from tests.rigs.waiting import eventually

BUDGET_BYTES = 400_000_000
STRANGERS_BYTES, INBOX_BYTES = BUDGET_BYTES // 400, 3 * BUDGET_BYTES // 400
EVENT_BYTES = 30_000


@pytest.fixture(scope="module")
def cairn(tmp_path_factory, authority):
    folder = tmp_path_factory.mktemp("cairn")
    with running_cairn(folder, authority, budget=f"{BUDGET_BYTES // 10**6}MB", shards=2) as server:
        yield server


@pytest.fixture
async def scene(cairn, peers, new_user):
    return await Scene.set(await new_user(cairn), peers)


def junk():
    return text(base64.b64encode(os.urandom(EVENT_BYTES * 3 // 4)).decode())


def orphan(scene, signer):
    parent = SimpleNamespace(
        id="$" + base64.urlsafe_b64encode(os.urandom(32)).decode()[:43], depth=9
    )
    sender = f"@x:{signer.server_name}"
    return scene.room.build(signer, sender, "m.room.message", junk(), parents=[parent])


async def bytes_taken(link, make_event):
    """Sends until it has been refused for a second."""
    link.patience_seconds, taken, refusals = 0, 0, 0
    while refusals < 4:
        try:
            is_refused = bool(await link.send([make_event()]))
        except RefusedError as error:
            assert error.response.status == 429
            is_refused = True
        refusals, taken = (refusals + 1, taken) if is_refused else (0, taken + EVENT_BYTES)
        await asyncio.sleep(0.3 * is_refused)
    return taken


async def silent_server(peers):
    server = await peers.add_server()
    server.refused |= HISTORY_ENDPOINTS
    return server


async def free(cairn, *servers):
    for server in servers:
        await asyncio.to_thread(cairn.run, "budget", "free", server.name, "--yes")


async def a_gap_is_still_closed(scene):
    said = [scene.say(body) for body in ("parent", "child")]
    assert await scene.link.send(said[1:]) == {}
    await scene.alice.wait_for_event(scene.room.id, said[1].id)


@pytest.mark.parametrize("kind", ["made-up parents", "no key", "rejected"])
async def test_an_outsider_has_a_small_share_which_the_operator_can_free(cairn, scene, peers, kind):
    outsider, nobody = await silent_server(peers), Signer("127.0.0.1:1")
    make_event = {
        "made-up parents": lambda: orphan(scene, outsider.signer),
        "no key": lambda: orphan(scene, nobody),
        "rejected": lambda: scene.room.build(
            outsider.signer, outsider.user("x"), "m.room.message", junk()
        ),
    }[kind]
    link = peers.link(outsider)
    assert 0 < await bytes_taken(link, make_event) <= STRANGERS_BYTES // 4
    await a_gap_is_still_closed(scene)
    await free(cairn, outsider)
    assert await link.send([make_event()]) == {}
    await free(cairn, outsider)


async def test_all_outsiders_together_have_one_share(cairn, scene, peers):
    outsiders, taken = [await silent_server(peers) for _ in range(6)], 0
    for each in outsiders:
        taken += await bytes_taken(peers.link(each), lambda each=each: orphan(scene, each.signer))
    assert STRANGERS_BYTES // 4 < taken <= STRANGERS_BYTES
    await a_gap_is_still_closed(scene)
    await free(cairn, *outsiders)


async def test_a_full_share_holds_up_no_server_whose_join_has_yet_to_come(cairn, scene, peers):
    outsiders = [await silent_server(peers) for _ in range(6)]
    for each in outsiders:
        await bytes_taken(peers.link(each), lambda each=each: orphan(scene, each.signer))
    late = await peers.add_server()
    newcomer = Scene(scene.alice, late, peers.link(late), scene.room, late.user("new"))
    newcomer.join("new")
    said = [newcomer.say(junk()["body"] * 2) for _ in range(30)]
    newcomer.link.patience_seconds = 30
    assert await newcomer.link.send(said[9::10]) == {}
    shown = [event["event_id"] for event in await scene.alice.history(scene.room.id)]
    assert shown[-30:] == [event.id for event in said]
    await free(cairn, *outsiders)


async def test_members_that_fill_the_inbox_leave_space_for_the_rest(cairn, scene, peers):
    hogs, taken = [await silent_server(peers) for _ in range(2)], 0
    scene.peer.refused |= HISTORY_ENDPOINTS
    for hog in hogs:
        await peers.link(hog).join(scene.room.id, hog.user("x"))
        taken += await bytes_taken(peers.link(hog), lambda hog=hog: orphan(scene, hog.signer))
    assert STRANGERS_BYTES < taken <= INBOX_BYTES
    scene.peer.refused.clear()
    await a_gap_is_still_closed(scene)
    await free(cairn, *hogs)


async def test_a_walk_waits_for_a_full_inbox_to_drain(cairn, scene, peers):
    """What is missing is too long to be stored, and lies behind a parent that is late itself."""
    late, said = scene.say("late"), [scene.say(junk()["body"]) for _ in range(150)]
    last = scene.say("last")
    scene.room._state_before[late.id] = scene.room.state_before(late.id)
    scene.room._state_before[said[0].id] = scene.room.state_before(said[0].id)
    del scene.room.events[late.id]
    scene.peer.refused |= {"state_ids", "state"}
    assert await scene.link.send([last]) == {}
    await eventually(lambda: peers.commons.requests["get_missing_events"] >= 3, 60)
    assert await scene.link.send_all([late, *said]) == {}
    await scene.alice.wait_for_event(scene.room.id, last.id)
    scene.peer.refused |= HISTORY_ENDPOINTS
    shown = [event["event_id"] for event in await scene.alice.history(scene.room.id)]
    assert shown[-152:] == [event.id for event in (late, *said, last)]


async def test_a_banned_member_cannot_go_on_adding_soft_failed_events(cairn, scene, peers):
    banned = await peers.add_server()
    await peers.link(banned).join(scene.room.id, troll := banned.user("troll"))
    chain = list(scene.room.tips.values())
    auth = scene.room.auth_events(troll, "m.room.message", {}, None)
    await scene.alice.call("POST", "rooms", scene.room.id, "ban", body={"user_id": troll})
    await eventually(lambda: chain[0].id not in scene.room.tips)

    def behind_the_ban():
        spam = scene.room.build(
            banned.signer, troll, "m.room.message", junk(), parents=chain[-1:], auth=auth
        )
        chain.append(spam)
        return spam

    assert 0 < await bytes_taken(peers.link(banned), behind_the_ban) <= STRANGERS_BYTES // 4
    assert await bodies(scene.alice, scene.room.id) == []
    cites_it = scene.say("heard", [*scene.room.tips.values(), chain[-1]])
    assert await scene.link.send([cites_it]) == {}
    await scene.alice.wait_for_event(scene.room.id, cites_it.id)
    cairn.stop()
    cairn.start()
    assert await bodies(scene.alice, scene.room.id) == ["heard"]
    await free(cairn, banned)


async def test_soft_failed_state_is_kept_once_a_member_builds_on_it(cairn, scene, peers):
    banned, outsiders = await peers.add_server(), [await silent_server(peers) for _ in range(6)]
    await peers.link(banned).join(scene.room.id, troll := banned.user("troll"))
    before, content = list(scene.room.tips.values()), {"membership": "join", "junk": junk()}
    content["more"] = junk()
    renaming = scene.room.build(banned.signer, troll, "m.room.member", content, state_key=troll)
    await scene.alice.call("POST", "rooms", scene.room.id, "ban", body={"user_id": troll})
    await eventually(lambda: before[0].id not in scene.room.tips)
    for each in outsiders:
        await bytes_taken(peers.link(each), lambda each=each: orphan(scene, each.signer))
    assert renaming.id in await scene.link.send([renaming])
    scene.room.publish(renaming)
    scene.peer.refused |= {"state_ids", "state"}
    cites_it = scene.say("heard")
    assert await scene.link.send([cites_it]) == {}
    await scene.alice.wait_for_event(scene.room.id, cites_it.id)
    assert renaming.id in cites_it.pdu["prev_events"]
    assert (await scene.link.read("event", renaming.id)).status == 200
    await free(cairn, *outsiders)
