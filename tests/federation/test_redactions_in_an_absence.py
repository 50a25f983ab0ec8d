"""Our last member leaves, the room goes on, and they return. Nobody pages back."""

from types import SimpleNamespace

import pytest

from cairn.federation.fetch.front.absences_at_level_7 import _walk
from tests.federation.hosted import before_answering, set_membership
from tests.federation.scenes import bodies
from tests.federation.test_hidden_redactions import Scene
from tests.federation.test_serving_history import compact
from tests.known_bugs.steps import redact
from tests.rigs.basics import q, until
from tests.rigs.members import Member
from tests.rigs.waiting import eventually


def return_after(world, software, meanwhile, version="11"):
    """Gives a member, their room, and a message from their first stay."""
    home, far = world.cairn(), getattr(world, software)()
    world.start()
    alice, bob = Member(home), Member(far, "bob")
    alice.join(room := bob.room(version=version), far)
    secret = bob.say(room, "a secret")
    assert until(lambda: alice.sees(room, secret), 60)
    alice.do(room, "leave")
    assert until(lambda: bob.membership(room, alice.id) == "leave", 60)
    meanwhile(bob, room, secret)
    alice.join(room, far)
    return alice, room, secret


def has_text(member, room, event_id):
    return bool(member.ok("GET", f"/rooms/{q(room)}/event/{q(event_id)}")["content"])


@pytest.mark.parametrize(("software", "later"), [("synapse", 1), ("cairn", 250)])
def test_a_redaction_is_found_and_applied(world, software, later):
    def meanwhile(bob, room, secret):
        redact(bob, room, secret)
        for number in range(later):  # The answer to the join has each of these.
            bob.ok("PUT", f"/rooms/{q(room)}/state/note/{number}", {"n": number})

    alice, room, secret = return_after(world, software, meanwhile)
    assert until(lambda: not has_text(alice, room, secret), 60)


async def test_so_it_is_if_the_first_return_was_too_brief(cairn, peers, new_user):
    """No server gives history until our member has left and returned again."""

    async def leave():
        (await alice.request("POST", f"/rooms/{room.id}/leave", {})).ok()
        await eventually(lambda: "leave" in room.state["m.room.member", alice.user_id].raw.decode())

    async def is_redacted():
        return not (await alice.call("GET", "rooms", room.id, "event", secret.id))["content"]

    scene = await Scene.set(peers)
    await (alice := await new_user(cairn)).join((room := scene.room).id)
    await peers.link(scene.senders).send([secret := scene.say("a secret")])
    await alice.wait_for_event(room.id, secret.id, 60)
    await leave()
    scene.redact(scene.moderators, "admin", secret, {})
    scene.say("later")
    scene.moderators.refused = scene.senders.refused = {"backfill"}
    await alice.join(room.id)
    await leave()
    scene.moderators.refused = scene.senders.refused = set()
    await alice.join(room.id)
    await eventually(is_redacted, 60)


class Stay:
    """Our member has read a secret, and left. No server gives history until `open`."""

    @classmethod
    async def ended(cls, cairn, peers, new_user):
        self = cls()
        self.scene = scene = await Scene.set(peers)
        self.alice, self.room = alice, room = await new_user(cairn), scene.room
        await alice.join(room.id)
        self.secret = scene.say("a secret")
        await peers.link(scene.senders).send([self.secret])
        await alice.wait_for_event(room.id, self.secret.id, 60)
        self.token = (await alice.sync(0))["next_batch"]
        (await alice.request("POST", f"/rooms/{room.id}/leave", {})).ok()
        await eventually(lambda: "leave" in room.state["m.room.member", alice.user_id].raw.decode())
        scene.moderators.refused = scene.senders.refused = {"backfill"}
        return self

    def open(self):
        self.scene.moderators.refused = self.scene.senders.refused = set()

    async def is_told(self):
        self.alice.since = self.token
        timeline = (await self.alice.sync(0))["rooms"]["join"][self.room.id]["timeline"]["events"]
        return self.secret.id in [event.get("redacts") for event in timeline]

    async def served(self):
        return await self.alice.call("GET", "rooms", self.room.id, "event", self.secret.id)


@pytest.mark.parametrize("is_hidden", [False, True])
async def test_a_device_is_told_though_a_cut_has_passed_the_return(
    cairn, peers, new_user, is_hidden
):
    scene = (stay := await Stay.ended(cairn, peers, new_user)).scene
    redaction = scene.redact(scene.moderators, "admin", stay.secret, {})
    scene.say("later")
    for server in (scene.moderators, scene.senders) if is_hidden else ():
        scene.hide(server, [redaction, stay.secret])
    await stay.alice.join(stay.room.id)
    for number in range(8):
        await stay.alice.send(stay.room.id, {"msgtype": "m.text", "body": str(number)})
    await compact(cairn, stay.room.id, 2)
    stay.open()
    await eventually(stay.is_told, 60)


async def test_a_long_absence_is_read_once_through_failures(cairn, peers, new_user):
    """The redaction is followed by 5,100 messages. Every twentieth page fails on both servers."""

    async def count(request):
        if "/backfill/" in request.path:
            pages.append(request.path)
            is_failing = len(pages) % 20 in (0, 19)
            scene.moderators.refused = scene.senders.refused = {"backfill"} if is_failing else set()

    scene, pages = (stay := await Stay.ended(cairn, peers, new_user)).scene, []
    scene.redact(scene.moderators, "admin", stay.secret, {})
    for number in range(5100):
        scene.say(str(number))
    for server in scene.moderators, scene.senders:
        before_answering(peers, server, count)
    await stay.alice.join(stay.room.id)
    await eventually(stay.is_told, 120)
    assert (await stay.served())["content"] == {}
    assert len(pages) < 70


async def test_only_a_sender_with_the_right_redacts(cairn, peers, new_user):
    """The moderator has stepped down since. Paging back then gives the redaction a place."""
    scene = (stay := await Stay.ended(cairn, peers, new_user)).scene
    room, moderators = stay.room, scene.moderators
    redaction = scene.redact(moderators, "admin", stay.secret, {"reason": "rude"})
    scene.redact(moderators, "other", stay.secret, {"reason": "no right"})
    levels = room.state["m.room.power_levels", ""].pdu["content"] | {"users": {}}
    room.add(moderators.signer, moderators.user("admin"), "m.room.power_levels", levels, "")
    set_membership(room, moderators, "admin", "leave")
    scene.say("later")
    stay.open()
    await stay.alice.join(room.id)
    await eventually(stay.is_told, 60)
    assert "redacted_because" in (await stay.served())["unsigned"]
    assert await bodies(stay.alice, room.id) == ["later"]
    assert (await stay.served())["unsigned"]["redacted_because"]["event_id"] == redaction.id


@pytest.mark.parametrize(("budget_bytes", "expected"), [(60_000_000, set()), (10**10, {"$0"})])
async def test_at_level_7_none_is_fetched_from_behind_more_than_a_small_part_of_the_budget(
    budget_bytes, expected
):
    """The redaction is followed by forty messages of 30 kB."""

    async def history_with_unproven(starts, limit):
        number = int(starts[0][1:])
        event = SimpleNamespace(event_id=starts[0], json=b"x" * 30_000, redacts="$held")
        event.type = "m.room.message" if number else "m.room.redaction"
        event.prev_events = [f"${number - 1}"] if number else []
        return [event], []

    async def call(operation, room_id, event_ids):
        return event_ids

    found, source = set(), SimpleNamespace(history_with_unproven=history_with_unproven)
    cluster = SimpleNamespace(call=call, view=SimpleNamespace(budget_bytes=budget_bytes))
    assert await _walk(SimpleNamespace(cluster=cluster), source, "!a:b.test", ["$40"], found)
    assert found == expected
