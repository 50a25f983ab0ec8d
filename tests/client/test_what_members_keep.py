"""What goes on working for members after a cut, and what a redaction takes from them."""

import json
from urllib.parse import quote

import pytest

from tests.client.readers import timeline
from tests.federation.scenes import COMPACTED, Scene, text

V1 = "/_matrix/client/v1/rooms"


async def compact(cairn, member, room_id, *gone, keep=1):
    await member.say(room_id, *"abcde")
    cairn.run("compact", "--room", room_id, "--keep-newest", str(keep))
    for event_id in gone:
        assert COMPACTED in (await member.read(room_id, "event", event_id)).json()


async def redact(member, room_id, event_id):
    """With no retry, which would hide a reply that never came."""
    path = f"/_matrix/client/v3/rooms/{quote(room_id)}/redact/{quote(event_id)}/{quote(event_id)}"
    return await member.ask("PUT", path, {})


async def relate(member, room_id, rel_type, event_id, body):
    relation = {"rel_type": rel_type, "event_id": event_id}
    content = text(body) | {"m.relates_to": relation, "m.new_content": text(body)}
    return await member.send(room_id, content)


async def related(member, room_id, event_id):
    reply = (await member.ask("GET", f"{V1}/{quote(room_id)}/relations/{quote(event_id)}")).ok()
    return [event["content"]["body"] for event in reply["chunk"]]


async def threads(member, room_id):
    return (await member.ask("GET", f"{V1}/{quote(room_id)}/threads")).ok()["chunk"]


async def test_only_its_own_server_can_redact_a_compacted_message(cairn, peers, ada):
    scene, other = await Scene.set(ada, peers), await peers.add_server()
    room, eve = scene.room, other.user("eve")
    await peers.link(other).join(room.id, eve)
    await scene.link.send([secret := scene.say("my password")])
    await compact(cairn, ada, room.id, secret.id)
    await scene.alice_says("after the cut")
    await ada.now()
    for server, sender in ((other, eve), (scene.peer, scene.bob)):
        redaction = room.add(server.signer, sender, "m.room.redaction", {"redacts": secret.id})
        assert not await peers.link(server).send([redaction])
    assert [event["sender"] for event in timeline(await ada.now(), room.id)] == [scene.bob]
    assert (await ada.read(room.id, "event", redaction.id)).ok()["redacts"] == secret.id


async def test_a_member_can_redact_their_own_compacted_message(cairn, ada, bob, eve):
    room = await ada.create_room()
    for member in (bob, eve):
        await member.join(room)
    [secret] = await bob.say(room, "my password")
    await compact(cairn, ada, room, secret)
    await ada.now()
    assert (await redact(eve, room, secret)).status == 403
    (await redact(bob, room, secret)).ok()
    assert [event["redacts"] for event in timeline(await ada.now(), room)] == [secret]


async def test_the_context_of_a_pinned_message_has_one_notice_of_the_cut(cairn, ada):
    room = await ada.create_room()
    pinned, other = await ada.say(room, "rules", "chatter")
    await ada.set_state(room, "m.room.pinned_events", {"pinned": [pinned]})
    await compact(cairn, ada, room, other)
    reply = (await ada.read(room, "context", pinned)).ok()
    assert not reply["events_before"] and len(reply["coop.kettleworth.gaps"]) == 1
    assert reply["events_after"][0]["event_id"].startswith("$notice-")


async def test_a_pinned_message_stays_with_its_edit_until_it_is_unpinned(cairn, ada):
    room = await ada.create_room()
    pinned, other = await ada.say(room, "rules", "chatter")
    await relate(ada, room, "m.replace", pinned, "new rules")
    await ada.set_state(room, "m.room.pinned_events", {"pinned": [7, "$unknown", pinned]})
    for _ in range(2):
        await compact(cairn, ada, room, other)
        for event in (
            (await ada.read(room, "event", pinned)).ok(),
            (await ada.read(room, "context", pinned)).ok()["event"],
        ):
            assert event["content"]["body"] == "rules"
            assert event["unsigned"]["m.relations"]["m.replace"]["content"]["body"] == "new rules"
        assert await related(ada, room, pinned) == ["new rules"]
    await ada.set_state(room, "m.room.pinned_events", {"pinned": []})
    await compact(cairn, ada, room, pinned)


async def test_a_poll_that_stays_keeps_every_vote_and_reaction(cairn, ada):
    room = await ada.create_room()
    pinned, root, gone = await ada.say(room, "pinned", "root", "gone")
    await ada.set_state(room, "m.room.pinned_events", {"pinned": [pinned]})
    thumb = {"m.relates_to": {"rel_type": "m.annotation", "event_id": pinned, "key": "+"}}
    reaction = await ada.send(room, text("thumb") | thumb)
    for vote in "first", "second", "third":
        votes = [await relate(ada, room, "m.reference", each, vote) for each in (root, pinned)]
        await ada.say(room, *"abcde")
        await relate(ada, room, "m.thread", root, "reply")
        await relate(ada, room, "m.reference", gone, vote)
        await compact(cairn, ada, room, gone, keep=7)
    (await redact(ada, room, votes[1])).ok()
    assert await related(ada, room, pinned) == ["second", "first", "thumb"]
    assert await related(ada, room, root) == ["reply", "third", "second", "first"]
    again = f"/_matrix/client/v3/rooms/{quote(room)}/send/m.room.message/again"
    assert (await ada.ask("PUT", again, text("thumb") | thumb)).status == 400
    some = await ada.ask("GET", f"{V1}/{quote(room)}/relations/{quote(gone)}/m.reference")
    assert some.status == 404 and COMPACTED in some.json()
    await ada.set_state(room, "m.room.pinned_events", {"pinned": []})
    await compact(cairn, ada, room, pinned, root, reaction, *votes)


async def test_what_a_cut_holds_for_other_servers_is_not_shown_even_if_pinned(cairn, ada):
    room = await ada.create_room()
    [root] = await ada.say(room, "root")
    await ada.set_state(room, "m.room.pinned_events", {"pinned": [root]})
    said = [await relate(ada, room, "m.thread", root, "secret") for _ in range(3)]
    for pinned in [], said:
        if pinned:
            await ada.set_state(room, "m.room.pinned_events", {"pinned": [root, *pinned]})
        cairn.run("compact", "--room", room, "--keep-newest", "0")
        assert "secret" not in json.dumps((await ada.read(room, "event", root)).ok())
        for event_id in said:
            assert COMPACTED in (await ada.read(room, "event", event_id)).json()


async def test_a_threads_root_stays_while_the_thread_lives(cairn, ada):
    room = await ada.create_room()
    root, ended = await ada.say(room, "root", "ended")
    early = [await relate(ada, room, "m.thread", each, "early") for each in (root, ended)]
    await ada.say(room, *"abcde")
    await relate(ada, room, "m.thread", root, "late")
    await compact(cairn, ada, room, ended, *early, keep=6)
    await relate(ada, room, "m.thread", root, "later")
    [listed] = await threads(ada, room)
    assert (listed["event_id"], listed["content"]["body"]) == (root, "root")
    assert await related(ada, room, root) == ["later", "late"]
    await compact(cairn, ada, room, root)
    assert await threads(ada, room) == []


async def test_a_thread_that_resumes_after_its_root_has_gone_is_listed(cairn, ada):
    room = await ada.create_room()
    [root] = await ada.say(room, "root")
    await compact(cairn, ada, room, root)
    reply = await relate(ada, room, "m.thread", root, "late")
    [listed] = await threads(ada, room)
    assert (listed["event_id"], listed["content"]["msgtype"]) == (root, "m.notice")
    assert listed["unsigned"]["m.relations"]["m.thread"]["latest_event"]["event_id"] == reply
    assert await related(ada, room, root) == ["late"]


@pytest.mark.parametrize("target", ["topic", "replaced topic", "invite", "inviter", "knock"])
async def test_a_redaction_reaches_those_who_wait_outside(ada, bob, target):
    rules = {"type": "m.room.join_rules", "content": {"join_rule": "knock"}}
    room = await ada.create_room(name="Kiln", initial_state=[rules])
    key = ("m.room.member", bob.user_id)
    if "topic" in target:
        await ada.set_state(room, (key := ("m.room.topic", ""))[0], {"topic": "SECRET"})
    elif target == "inviter":
        key, profile = (key[0], ada.user_id), {"membership": "join", "displayname": "SECRET"}
        await ada.set_state(room, key[0], profile, key[1])
    if target == "knock":
        await bob.call("POST", "knock", room, body={"reason": "SECRET"})
    else:
        await ada.act(room, "invite", user_id=bob.user_id, reason="SECRET" * (target == "invite"))
    event_id = (await ada.state(room))[key]
    if target == "replaced topic":
        await ada.set_state(room, "m.room.topic", {"topic": "harmless"})
    assert "SECRET" in json.dumps(await bob.now())
    (await redact(ada, room, event_id)).ok()
    running, bob.since = json.dumps(await bob.now()), None
    for reply in (running, json.dumps(await bob.now())):
        assert "Kiln" in reply
        assert "SECRET" not in reply
