"""Where a gap leaves something in doubt, Cairn asks. With no answer, it does as Synapse does.

Each story is played for a member of Cairn, and those about silence for one of Synapse too.
"""

import asyncio
from collections import Counter
from urllib.parse import unquote

import orjson
import pytest

from cairn.rooms.answers import COMPACTED_KEY
from cairn.runtime.clock import now_ms
from cairn.services.membership.shard.joining import is_owed
from sim.matrix.signing import Signer
from sim.remote.federation import Federation
from sim.target import Target
from sim.wire.client import Response
from tests.federation.hosted import found_room, say, set_membership, withhold
from tests.federation.scenes import text
from tests.federation.test_past_the_horizon import call_shard
from tests.rigs.waiting import eventually

ACL, LEVELS, MEMBER = "m.room.server_acl", "m.room.power_levels", "m.room.member"
DAY_MS = 86_400_000


class Scene:
    """A room of `host`, which has its admin and moderator. `third` has a plain member."""

    async def begin(self, peers, home, alice):
        self.peers, self.target, self.alice = peers, Target.of(home), alice
        self.host, self.third = await peers.add_server(), await peers.add_server()
        self.room, self.unanswered = found_room(peers, self.host), Counter()
        self.admin, self.mod, self.troll = map(self.host.user, ("admin", "mod", "troll"))
        for server, name in (self.host, "mod"), (self.host, "troll"), (self.third, "carol"):
            set_membership(self.room, server, name)
        self.set(LEVELS, {"users": {self.admin: 100, self.mod: 50}})
        return self

    def set(self, kind, content, key="", sender=None, date=None):
        options = {"state_key": key, "timestamp_ms": date}
        event = self.room.build(self.host.signer, sender or self.admin, kind, content, **options)
        self.room.publish(event)
        return event

    def silence(self, server, is_ignored):
        """It answers those paths with a 502."""

        async def answer(request):
            if not is_ignored(request.path):
                return await server.answer(request)
            self.unanswered[request.path] += 1
            return Response(502, b"{}")

        self.peers._listeners[server.name].handler = answer

    async def join(self):
        (await self.alice.request("POST", f"/join/{self.room.id}?via={self.host.name}", {})).ok()
        await self.alice.state(self.room.id)

    async def send(self, server, *events):
        assert await self.peers.link(server, self.target).send(events) == {}

    async def deliver(self, server, *events):
        await self.send(server, *events)
        await self.alice.wait_for_event(self.room.id, events[-1].id)

    async def sees(self, event):
        path = f"/rooms/{self.room.id}/event/{event.id}"
        return (await self.alice.request("GET", path)).status == 200

    async def speak(self):
        event_id = await self.alice.send(self.room.id, text("ours"))
        return await eventually(lambda: self.room.events.get(event_id))

    def make_gap(self, server, name):
        """Gives its last event. Resolution with the state from before it voids its ban."""
        self.ban = self.set(MEMBER, {"membership": "ban"}, self.troll, self.mod)
        self.set(LEVELS, {"users": {self.admin: 100}})
        lost, *later = (say(self.room, server, name, number) for number in range(13))
        withhold(self.room, lost)
        return later[-1]

    async def has_ban(self):
        return (await self.alice.state(self.room.id))[MEMBER, self.troll] == self.ban.id


@pytest.fixture
def play(authority, new_user):
    async def on_one(story, home):
        with Federation(authority.issue(), Target.of(home)) as peers:
            return await story(await Scene().begin(peers, home, await new_user(home)))

    async def on_each(story, *homes):
        return await asyncio.gather(*(on_one(story, home) for home in homes))

    return on_each


def after_our_event(place, is_silent=False):
    """Whether our next event cites our last, and whether the gap's ban then holds."""

    async def story(scene):
        room = scene.room
        await scene.join()
        before, ours = dict(room.tips), await scene.speak()
        room.tips = room.tips if place == "an ancestor" else before
        last = scene.make_gap(scene.host, "admin")
        if place == "unknown there":
            del room.events[ours.id], room._state_before[ours.id]
        elif place != "an ancestor":
            room.tips[ours.id] = ours
        for number in range(2) if place == "merged later" else ():
            say(room, scene.host, "admin", number)
        scene.silence(scene.host, lambda path: is_silent and "/make_" in path)
        await scene.deliver(scene.host, last)
        return ours.id in (await scene.speak()).parents, await scene.has_ban()

    return story


@pytest.mark.parametrize("place", ["an ancestor", "a fork", "unknown there", "merged later"])
async def test_our_last_event_is_cited_unless_it_lies_behind_the_gap(play, cairn, place):
    [(is_cited, has_ban)] = await play(after_our_event(place), cairn)
    assert (is_cited, has_ban) == (place != "an ancestor", place == "an ancestor")


@pytest.mark.parametrize("place", ["an ancestor", "a fork"])
async def test_if_its_server_does_not_say_both_cite_it(play, cairn, synapse, place):
    assert await play(after_our_event(place, True), cairn, synapse) == [(True, False)] * 2


@pytest.mark.parametrize("way", ["purged", "expired"])
@pytest.mark.parametrize("is_answered", [False, True], ids=["ours", "a reply"])
@pytest.mark.parametrize("was_taken", [False, True], ids=["never taken", "taken"])
async def test_a_server_that_has_dropped_its_history_had_what_it_took(
    play, cairn, way, is_answered, was_taken
):
    async def story(scene):
        async def answer(request):
            if "/send/" in request.path and not was_taken:
                return Response(502, b"{}")
            if "/timestamp_to_event/" in request.path and way == "purged":
                oldest = {"event_id": last.id, "origin_server_ts": last.pdu["origin_server_ts"]}
                return Response(200, orjson.dumps(oldest))
            if not any(each.id in unquote(request.path) for each in dropped):
                return await scene.host.answer(request)
            said = {COMPACTED_KEY: {"status": "unknown_or_expired"}} if way == "expired" else {}
            return Response(404, orjson.dumps({"errcode": "M_NOT_FOUND", **said}))

        async def is_settled():
            return await call_shard(cairn, is_owed, room.id, scene.host.name) != was_taken

        await scene.join()
        before, dropped = dict((room := scene.room).tips), []
        scene.peers._listeners[scene.host.name].handler = answer
        line = [await scene.speak()]
        if is_answered:
            line.append(say(room, scene.third, "carol", "reply"))
            await scene.deliver(scene.third, line[-1])
        await eventually(is_settled)
        room.tips = room.tips if was_taken else before
        last = scene.make_gap(scene.host, "admin")
        dropped += line
        await scene.deliver(scene.host, last)
        return line[-1].id in (await scene.speak()).parents, await scene.has_ban()

    assert await play(story, cairn) == [(not was_taken, was_taken)]


async def back_date(scene, count):
    """Gives the last event of a gap that has `count` new values for each of `count` keys."""
    await scene.join()
    keys = [(ACL, ""), *(("x", str(number)) for number in range(1, count))]
    await scene.deliver(scene.host, *(scene.set(kind, {"allow": ["*"]}, key) for kind, key in keys))
    for kind, key in keys * count:
        scene.set(kind, {"allow": ["*"], "deny": []}, key, date=now_ms() - DAY_MS)
    return scene.make_gap(scene.third, "carol")


async def test_any_number_of_back_dated_changes_are_asked_about(play, cairn):
    async def story(scene):
        await scene.deliver(scene.third, await back_date(scene, 7))
        return await scene.has_ban()

    assert await play(story, cairn) == [True]


async def test_if_nobody_says_what_one_replaced_both_void_the_ban(play, cairn, synapse):
    async def story(scene):
        last = await back_date(scene, 1)
        scene.silence(scene.host, lambda _: True)
        await scene.deliver(scene.third, last)
        return await scene.has_ban()

    assert await play(story, cairn, synapse) == [False, False]


@pytest.mark.parametrize("silent", ["host", "third"])
async def test_an_answer_counts_however_late_it_comes(play, start_cairn, silent):
    async def story(scene):
        last, server = await back_date(scene, 1), getattr(scene, silent)
        scene.silence(server, lambda path: "/make_" in path or server is scene.host)
        await scene.deliver(scene.third, last)
        assert not await scene.has_ban()
        await asyncio.to_thread(home.stop)
        scene.silence(server, lambda _: False)
        await asyncio.to_thread(home.start)
        await eventually(scene.has_ban, 120)
        return (await scene.speak()).parents == (last.id,) and await scene.has_ban()

    home = start_cairn()
    assert await play(story, home) == [True]


async def test_neither_reads_past_a_parent_while_a_moderator_is_silent(play, cairn, synapse):
    async def story(scene):
        def has_asked_twice():
            return any("/make_join/" in path and n > 1 for path, n in scene.unanswered.items())

        await scene.join()
        beside = list(scene.room.tips.values())
        missed, said = (say(scene.room, scene.third, "carol", number) for number in range(2))
        del scene.room.events[missed.id]
        scene.silence(scene.host, lambda _: True)
        await scene.send(scene.third, said)
        await scene.deliver(scene.third, say(scene.room, scene.third, "carol", "next", beside))
        if is_cairn := scene.target == Target.of(cairn):
            await eventually(has_asked_twice, 120)
        is_shown = await scene.sees(said)
        if is_cairn:
            await scene.send(scene.third, missed)
            await eventually(lambda: scene.sees(said))
        return is_shown

    assert await play(story, cairn, synapse) == [False, False]


async def test_both_drop_a_ban_that_its_reinstalled_server_disowns(play, cairn, synapse):
    async def story(scene):
        async def may_return():
            content, key = {"membership": "join"}, scene.troll
            join = room.build(scene.host.signer, key, MEMBER, content, state_key=key, auth=cited)
            await scene.send(scene.host, join)
            return (await scene.alice.state(room.id)).get((MEMBER, key)) not in (None, scene.ban.id)

        room, third, carol = scene.room, scene.third, scene.third.user("carol")
        scene.set(LEVELS, {"users": {scene.admin: 100, carol: 50}})
        cited = room.auth_events(scene.troll, MEMBER, {"membership": "join"}, scene.troll)
        scene.ban = room.add(third.signer, carol, MEMBER, {"membership": "ban"}, scene.troll)
        third.lacks = {scene.ban.id, room.state[MEMBER, carol].id}
        third.signer = Signer(third.name, seed=1)
        set_membership(room, third, "newcomer")
        await scene.join()
        return await eventually(may_return, 120)

    assert await play(story, cairn, synapse) == [True, True]
