"""A server that was away for longer than the anchor horizon sends a message."""

import asyncio
from types import SimpleNamespace
from urllib.parse import quote

from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.rooms.compaction.operations import expire_anchors
from cairn.rooms.gaps.expired import NOT_SHOWN
from sim.matrix.signing import is_signed_by
from sim.remote import hosting
from sim.remote.room import Room
from sim.scenarios.notices import Notary
from sim.target import Target
from sim.wire.client import Response
from tests.client.readers import timeline as timeline_of
from tests.federation.scenes import COMPACTED, Scene, bodies, text
from tests.rigs.waiting import eventually

EVERYTHING = '{"room":{"timeline":{"limit":1000}}}'


async def call_shard(cairn, operation, *arguments):
    access = Access(Home(cairn.data))
    cluster = Cluster("", access.charter.shard_count, access.dialer)
    cluster.adopt(directory.parse_view((await access.log.read([directory.VIEW_SPAN]))[0]))
    result = await cluster.call(operation, *arguments)
    await access.close()
    return result


async def expire_now(cairn, room_id):
    """What the governor does once anchors outgrow their share."""
    await call_shard(cairn, expire_anchors, room_id, 2**62)


async def expired_story(cairn, peers, new_user):
    """Ten messages have expired, of which the fifth was redacted. `late` follows them, unsent."""
    alice, host = await new_user(cairn), await peers.add_server()
    bob, link = host.user("bob"), peers.link(host)
    room = hosting.found(Room, host.signer, bob, 11, {alice.user_id: 100})
    peers.commons.rooms[room.id] = room
    (await alice.request("POST", f"/join/{quote(room.id)}?via={host.name}", {})).ok()
    old = [room.add(host.signer, bob, "m.room.message", text(f"old {n}")) for n in range(10)]
    await link.send(old)
    late = room.build(host.signer, bob, "m.room.message", text("late"))
    await alice.call("PUT", "rooms", room.id, "redact", old[4].id, "1", body={})
    for n in range(20):
        await alice.send(room.id, text(n))

    async def status_of(event):
        reply = await alice.request("GET", f"/rooms/{quote(room.id)}/event/{quote(event.id)}")
        return reply.json().get(COMPACTED, {}).get("status")

    async def has_expired():
        """The redaction's parent is kept until the peer is known to have the redaction."""
        await alice.send(room.id, text("new"))
        await asyncio.to_thread(cairn.run, "compact", "--room", room.id, "--keep-newest", "1")
        await expire_now(cairn, room.id)
        return await status_of(old[-1]) == "unknown_or_expired"

    await eventually(has_expired, 60)
    await alice.sync(0, EVERYTHING)
    return SimpleNamespace(
        alice=alice, room=room, host=host, link=link, old=old, late=late, status_of=status_of
    )


async def test_another_server_cannot_bring_a_redacted_message_back(cairn, peers, new_user):
    story, other = await expired_story(cairn, peers, new_user), await peers.add_server()
    errors = await peers.link(other).send(story.old[:5])
    assert await bodies(story.alice, story.room.id) == ["new"]
    assert errors.keys() == {event.id for event in story.old[:5]}
    await story.link.send([story.late])
    await story.alice.wait_for_event(story.room.id, story.late.id, 30)
    assert await bodies(story.alice, story.room.id) == ["new", "late"]
    await asyncio.to_thread(cairn.run, "verify", "--room", story.room.id)


async def test_nor_can_its_own_server(cairn, peers, new_user):
    story = await expired_story(cairn, peers, new_user)
    alice, room = story.alice, story.room
    assert await story.link.send(story.old[4:5]) == {story.old[4].id: NOT_SHOWN}

    async def has_its_verdict():
        return await story.status_of(story.old[4]) != "unknown_or_expired"

    await eventually(has_its_verdict)
    assert (await story.link.send([*story.old, story.late])).keys() == {e.id for e in story.old}
    timeline = (await alice.sync(0, EVERYTHING))["rooms"]["join"][room.id]["timeline"]
    assert [event["event_id"] for event in timeline["events"]] == [story.late.id]
    assert await bodies(alice, room.id) == ["new", "late"]
    assert {await story.status_of(event) for event in story.old} == {"compacted"}
    await asyncio.to_thread(cairn.run, "verify", "--room", room.id)


async def test_a_message_that_is_newer_than_its_servers_last_is_shown(cairn, peers, new_user):
    """It forks from before the expired messages, so its depth says nothing."""
    story = await expired_story(cairn, peers, new_user)
    room, first = story.room, story.old[0].pdu
    fork = room.build(
        story.link.signer,
        first["sender"],
        "m.room.message",
        text("fork"),
        parents=[room.get(parent) for parent in first["prev_events"]],
    )
    assert await story.link.send([fork]) == {}
    assert await bodies(story.alice, room.id) == ["new", "fork"]


async def test_a_member_can_redact_their_own_expired_message(cairn, peers, new_user):
    """The peer's copy shows whose it is."""
    scene = await Scene.set(await new_user(cairn), peers)
    room_id, ben, eve = scene.room.id, await new_user(cairn), await new_user(cairn)
    for member in (ben, eve):
        await member.join(room_id)
    secret = await ben.send(room_id, text("my password"))
    await eventually(lambda: secret in scene.room.events)
    read, redact = (
        f"/rooms/{quote(room_id)}/{verb}/{quote(secret)}" for verb in ("event", "redact")
    )

    async def has_expired():
        await scene.alice_says("new")
        await asyncio.to_thread(cairn.run, "compact", "--room", room_id, "--keep-newest", "0")
        await expire_now(cairn, room_id)
        return b"unknown_or_expired" in (await ben.request("GET", read)).body

    await eventually(has_expired, 60)
    assert (await eve.request("PUT", redact + "/1", {})).status == 403
    redaction = (await ben.request("PUT", redact + "/1", {})).ok()["event_id"]
    assert [e["redacts"] for e in await eve.history(room_id) if "redacts" in e] == [secret]
    await eventually(lambda: redaction in scene.room.events)
    assert b"my password" not in (await ben.request("GET", read)).body
    await asyncio.to_thread(cairn.run, "verify", "--room", room_id)


async def plain_members_redaction(story):
    """Of his own expired message. It is not sent."""
    alice, room, signer = story.alice, story.room, story.link.signer
    bob = story.old[0].pdu["sender"]
    levels = {"users": {alice.user_id: 100, bob: 0}}
    await story.link.send([room.add(signer, bob, "m.room.power_levels", levels, "")])
    await alice.sync(0, EVERYTHING)
    return room.add(signer, bob, "m.room.redaction", {"redacts": story.old[0].id})


async def test_so_can_a_remote_member(cairn, peers, new_user):
    story = await expired_story(cairn, peers, new_user)
    redaction = await plain_members_redaction(story)
    assert await story.link.send([redaction]) == {}
    timeline = (await story.alice.sync(0, EVERYTHING))["rooms"]["join"][story.room.id]["timeline"]
    assert [event["event_id"] for event in timeline["events"]] == [redaction.id]


async def test_also_if_their_server_fails_to_give_it_at_first(cairn, peers, new_user):
    story = await expired_story(cairn, peers, new_user)
    redaction, listener = await plain_members_redaction(story), peers._listeners[story.host.name]
    usual = listener.handler

    async def fail(request):
        return Response(503, b"{}") if "/v1/event/" in request.path else await usual(request)

    async def redacted():
        reply = await story.alice.sync(0, EVERYTHING)
        return [event["redacts"] for event in timeline_of(reply, story.room.id)]

    listener.handler = fail
    assert await story.link.send([redaction]) == {}
    assert await redacted() == []
    listener.handler = usual
    async with asyncio.timeout(60):
        while not (told := timeline_of(await story.alice.sync(30_000), story.room.id)):
            pass
    assert [event["redacts"] for event in told] == [story.old[0].id]
    assert await redacted() == []


async def test_but_not_if_no_server_has_it(cairn, peers, new_user):
    story = await expired_story(cairn, peers, new_user)
    redaction = await plain_members_redaction(story)
    story.host.lacks.add(story.old[0].id)
    assert await story.link.send([redaction]) == {}
    assert timeline_of(await story.alice.sync(0), story.room.id) == []


async def test_or_hangs_while_another_has_it(cairn, peers, new_user):
    story, other = await expired_story(cairn, peers, new_user), await peers.add_server()
    dan, listener = other.user("dan"), peers._listeners[story.host.name]
    join = story.room.add(other.signer, dan, "m.room.member", {"membership": "join"}, dan)
    assert await peers.link(other).send([join]) == {}
    redaction, usual, over = await plain_members_redaction(story), listener.handler, asyncio.Event()

    async def hang(request):
        if "/v1/event/" in request.path:
            await over.wait()
        return await usual(request)

    listener.handler = hang
    try:
        assert await story.link.send([redaction]) == {}
    finally:
        over.set()
    told = timeline_of(await story.alice.sync(0, EVERYTHING), story.room.id)
    assert [event["event_id"] for event in told] == [redaction.id]


async def test_its_ancestors_are_not_shown_again(cairn, peers, new_user):
    story = await expired_story(cairn, peers, new_user)
    alice, room, late = story.alice, story.room, story.late
    await story.link.send([late])
    await alice.wait_for_event(room.id, late.id, 30)
    timeline = (await alice.sync(0, EVERYTHING))["rooms"]["join"][room.id]["timeline"]
    assert [event["event_id"] for event in timeline["events"]] == [late.id]
    assert await bodies(alice, room.id) == ["new", "late"]
    assert await story.status_of(story.old[4]) == "compacted"
    await asyncio.to_thread(cairn.run, "verify", "--room", room.id)


async def test_a_request_that_names_no_room_gets_the_shared_rooms_checkpoints(
    cairn, peers, new_user
):
    story = await expired_story(cairn, peers, new_user)
    path = f"/v1/event/{quote(story.old[0].id)}"
    answer = (await story.link.request("GET", path)).json()[COMPACTED]
    [checkpoint] = answer["checkpoints"]
    assert (answer["status"], answer["limited"]) == ("unknown_or_expired", False)
    assert checkpoint["room_id"] == story.room.id
    keys = (await Notary.of(Target.of(cairn))).keys
    assert all(is_signed_by(each, cairn.server_name, keys) for each in (answer, checkpoint))
    outsider = peers.link(await peers.add_server())
    assert (await outsider.request("GET", path)).json()[COMPACTED]["checkpoints"] == []


async def test_an_expired_message_keeps_its_signed_answer_once_redacted(cairn, peers, new_user):
    story = await expired_story(cairn, peers, new_user)
    redaction = await plain_members_redaction(story)
    assert await story.link.send([redaction]) == {}
    await story.alice.wait_for_event(story.room.id, redaction.id, 40)
    assert await story.status_of(story.old[0]) == "unknown_or_expired"
