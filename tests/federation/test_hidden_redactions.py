"""Rooms of version 10, where a redaction that comes emptied names no target."""

import json

import pytest

from sim.matrix.events import Event, redact
from sim.remote.hosting import found
from sim.wire.client import Response
from tests.federation.hosted import say, set_membership
from tests.federation.scenes import bodies
from tests.federation.test_serving_history import compact
from tests.rigs.waiting import eventually

VERSION = 10


class Scene:
    """The moderator's server has the most members, so it is asked for history first."""

    def __init__(self, peers, moderators, senders):
        self.peers, self.moderators, self.senders = peers, moderators, senders
        self.room = found(peers.room, moderators.signer, moderators.user("admin"), VERSION, {})
        set_membership(self.room, moderators, "other")
        set_membership(self.room, senders, "bob")

    @classmethod
    async def set(cls, peers):
        return cls(peers, await peers.add_server(), await peers.add_server())

    def say(self, body):
        return say(self.room, self.senders, "bob", body)

    def redact(self, server, name, target, content):
        draft = self.room.build(server.signer, server.user(name), "m.room.redaction", content)
        del self.room.events[draft.id]
        fields = {k: v for k, v in draft.pdu.items() if k not in ("hashes", "signatures")}
        event = Event.sign(fields | {"redacts": target.id}, VERSION, server.signer)
        self.room.publish(event)
        return event

    def hide(self, server, always=(), in_lists=()):
        """The server gives these events emptied."""

        async def answer(request):
            reply = await server.answer(request)
            is_list = "/backfill/" in request.path or "/get_missing_events/" in request.path
            if reply.status != 200 or not (is_list or "/event/" in request.path):
                return reply
            hidden = [event.pdu for event in (*always, *(in_lists if is_list else ()))]
            body = reply.json()
            pdus = body[key := "events" if "events" in body else "pdus"]
            body[key] = [redact(pdu, VERSION) if pdu in hidden else pdu for pdu in pdus]
            return Response(200, json.dumps(body).encode())

        self.peers._listeners[server.name].handler = answer


async def shows(alice, room, expected):
    return await bodies(alice, room.id) == expected


@pytest.mark.parametrize("content", [{}, {"reason": "rude"}])
@pytest.mark.parametrize("by", ["a moderator", "its sender"])
async def test_only_the_target_stays_empty(cairn, peers, new_user, by, content):
    """A sender's server that ignores a moderator's redaction gets nothing back."""
    scene = await Scene.set(peers)
    said = [scene.say(body) for body in ("first", "regret", "last")]
    who = (scene.moderators, "admin") if by == "a moderator" else (scene.senders, "bob")
    redaction = scene.redact(*who, said[1], content)
    scene.hide(scene.moderators, [redaction, said[1]], said)
    scene.hide(scene.senders, [redaction, *said[1:2] * (by == "its sender")], said)
    await (alice := await new_user(cairn)).join(scene.room.id)

    async def shows_the_others():
        shown = await bodies(alice, scene.room.id)
        assert "regret" not in shown
        return shown == ["first", "last"]

    await eventually(shows_the_others, 90)


async def test_what_precedes_it_waits_for_the_moderators_server(cairn, peers, new_user):
    scene = await Scene.set(peers)
    said = [scene.say("first"), scene.say("regret")]
    redaction = scene.redact(scene.moderators, "admin", said[1], {"reason": "rude"})
    said.append(scene.say("later"))
    scene.hide(scene.moderators, [redaction, said[1]], said)
    scene.hide(scene.senders, [redaction], said)
    scene.moderators.refused = {"event"}
    await (alice := await new_user(cairn)).join(scene.room.id)
    await eventually(lambda: shows(alice, scene.room, ["later"]), 90)
    scene.moderators.refused = set()
    await eventually(lambda: shows(alice, scene.room, ["first", "later"]), 90)


async def test_a_message_that_came_emptied_into_a_gap_is_asked_for_again(cairn, peers, new_user):
    scene = await Scene.set(peers)
    await (alice := await new_user(cairn)).join(scene.room.id)
    scene.senders.refused = {"event", "backfill", "get_missing_events"}
    scene.hide(scene.moderators, [scene.say("parent")])
    child = say(scene.room, scene.moderators, "admin", "child")
    await peers.link(scene.moderators).send([child])
    await eventually(lambda: shows(alice, scene.room, ["child"]), 90)
    scene.senders.refused = set()
    await eventually(lambda: shows(alice, scene.room, ["parent", "child"]), 90)


async def test_a_device_is_told_of_one_whose_target_is_compacted(cairn, peers, new_user):
    async def is_told():
        await alice.history(room.id)
        alice.since = token
        timeline = (await alice.sync(0))["rooms"]["join"][room.id]["timeline"]["events"]
        return secret.id in [event.get("redacts") for event in timeline]

    scene = await Scene.set(peers)
    await (alice := await new_user(cairn)).join((room := scene.room).id)
    secret, *more = said = [scene.say(str(number)) for number in range(250)]
    await peers.link(scene.senders).send_all(said)
    await alice.wait_for_event(room.id, more[-1].id, 60)
    token = (await alice.sync(0))["next_batch"]
    await compact(cairn, room.id, 2)
    (await alice.request("POST", f"/rooms/{room.id}/leave", {})).ok()
    await eventually(lambda: "leave" in room.state["m.room.member", alice.user_id].raw.decode())
    redaction = scene.redact(scene.moderators, "admin", secret, {})
    scene.say("later")
    for server in scene.moderators, scene.senders:
        scene.hide(server, [redaction, secret])
    await alice.join(room.id)
    await eventually(is_told, 90)
