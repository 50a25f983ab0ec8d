"""Every room answers as it did on Synapse, to members and to other servers."""

import asyncio

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.move.moving_rig import tracebacks
from tests.rigs.basics import q
from tests.rigs.members import PASSWORD, text
from tests.rigs.moving_in import OldServer, both_ways
from tests.rigs.waiting import eventually
from tests.rigs.web import call

MEMBER, LEVELS, TOPIC, MESSAGE = (
    f"m.room.{name}" for name in ("member", "power_levels", "topic", "message")
)


async def seen_by(member, room_id):
    events = [e for e in await member.history(room_id) if not e["event_id"].startswith("$notice-")]
    shown = {
        e["event_id"]: (
            e["content"],
            e.get("unsigned", {}).get("redacted_because", {}).get("event_id"),
        )
        for e in events
    }
    assert len(shown) == len(events)
    return await member.state(room_id), shown


async def seen_by_server(link, room):
    answers = {}
    for event_id in list(room.events):
        if (reply := await link.read("state_ids", room.id, event_id=event_id)).status == 200:
            state = {name: set(reply.json()[name]) for name in ("pdu_ids", "auth_chain_ids")}
            [pdu] = (await link.read("event", event_id)).ok()["pdus"]
            answers[event_id] = state, {k: v for k, v in pdu.items() if k != "unsigned"}
    return answers


class AwkwardRoom:
    """It has a rejection, a soft failure, redactions, a gap that was crossed on a false word, and
    an open conflict."""

    def __init__(self, synapse, ada, remote, link):
        self.synapse, self.ada, self.remote, self.link = synapse, ada, remote, link

    def add(self, *event):
        return self.room.add(self.remote.signer, *event)

    def build(self, *event, **options):
        return self.room.build(self.remote.signer, *event, **options)

    def build_early(self, sender, kind, content, key=None):
        """On a parent from before the ban."""
        state = self.room.state_before(self.regret.id)
        cited = self.room.auth_events(sender, kind, content, key)
        auth = [state[event.state_key] for event in cited]
        return self.build(sender, kind, content, state_key=key, parents=[self.regret], auth=auth)

    async def push(self, *events):
        await self.link.send(events)
        await asyncio.to_thread(self.synapse.await_no_rows, "federation_inbound_events_staging")

    async def delivered(self, sending):
        event_id = await sending
        await eventually(lambda: event_id in self.room.events)

    async def make(self, version, way="stopped"):
        ada, room_id = self.ada, await self.ada.create_room(room_version=version)
        mod, spammer, quiet, ghost = map(self.remote.user, ("mod", "spammer", "quiet", "ghost"))
        for user in (mod, spammer, quiet):
            self.room = room = await self.link.join(room_id, user)
        levels = await ada.call("GET", "rooms", room_id, "state", LEVELS, "")
        levels["users"][mod] = 50
        await self.delivered(ada.set_state(room_id, LEVELS, levels))
        await self.push(self.build(quiet, "m.room.name", {"name": "not allowed"}, state_key=""))
        late = self.build(spammer, MESSAGE, text("after the ban"))
        self.regret = self.add(quiet, MESSAGE, text("regret"))
        await self.push(self.regret, self.add(mod, MEMBER, {"membership": "ban"}, spammer), late)
        await ada.call("PUT", "rooms", room_id, "redact", self.regret.id, version, body={})
        await self.delivered(ada.send(room_id, text("redacted")))
        join = self.add(ghost, MEMBER, {"membership": "join"}, ghost)
        hidden = [self.add(quiet, MESSAGE, text(f"hidden {n}")) for n in range(25)]
        for event in hidden:
            room._state_before[event.id] = {k: v for k, v in room.state.items() if v is not join}
        await self.push(hidden[-1])
        await self.delivered(ada.send(room_id, text("over the gap")))
        await asyncio.to_thread(self.synapse.copy_so_far, way)

        async def has_filled_gap():
            return join.id in {event["event_id"] for event in await ada.history(room_id)}

        await eventually(has_filled_gap, 90)
        racing = self.build(mod, TOPIC, {"topic": "the moderator's"}, state_key="")
        await self.delivered(ada.set_state(room_id, TOPIC, {"topic": "Ada's"}))
        await self.push(racing)
        assert (MEMBER, ghost) not in await ada.state(room_id)
        return self


@both_ways
async def test_awkward_histories_keep_synapses_word(world, way):
    synapse = await asyncio.to_thread(OldServer(world).start)
    target = Target.of(synapse)
    ada = await Client(target).register("ada")
    with Federation(world.authority.issue(), target) as federation:
        link = federation.link(remote := await federation.add_server())
        made = [
            await AwkwardRoom(synapse, ada, remote, link).make(v, way) for v in ("6", "10", "12")
        ]

        async def views():
            return [
                (await seen_by(ada, each.room.id), await seen_by_server(link, each.room))
                for each in made
            ]

        before = await views()
        assert all(len(answers) > 35 for _, answers in before)
        cairn = await asyncio.to_thread(synapse.move)
        for (old_view, old_answers), (view, answers) in zip(before, await views(), strict=True):
            assert view == old_view
            assert {event_id: answers.get(event_id) for event_id in old_answers} == old_answers

        for each in made:
            # Its parent is from before the ban, so only the current state can hide it.
            evading = each.build_early(remote.user("spammer"), MESSAGE, text("evading"))
            late = each.build_early(remote.user("quiet"), MESSAGE, text("late"))
            await link.send([evading, late])
            await ada.wait_for_event(each.room.id, late.id)
            await each.delivered(ada.send(each.room.id, text("on Cairn")))
            state, shown = await seen_by(ada, each.room.id)
            assert evading.id not in shown
            assert state == before[made.index(each)][0][0]
        assert not federation.commons.faults
    await asyncio.to_thread(cairn.must, "verify")
    assert not tracebacks(cairn)


@both_ways
async def test_joined_left_and_purged_rooms_go_on_with_a_real_peer(world, way):
    synapse, peer = OldServer(world), world.synapse()
    await asyncio.to_thread(world.start)
    ada = await Client(Target.of(synapse)).register("ada", PASSWORD)
    synapse.sql("UPDATE users SET admin = 1")
    pat = await Client(Target.of(peer)).register("pat")

    async def join_and_read_back(room_id):
        (await ada.request("POST", f"/join/{q(room_id)}?via={peer.server_name}", {})).ok()
        await pat.wait_for_event(room_id, await ada.send(room_id, text("hello")))

        async def has_all():
            return await seen_by(ada, room_id) == await seen_by(pat, room_id)

        await eventually(has_all, 90)

    async def shared_room(version):
        room_id = await pat.create_room(room_version=version)
        for n in range(3):
            await pat.set_state(room_id, TOPIC, {"topic": str(n)})
            await pat.send(room_id, text(str(n)))
        await join_and_read_back(room_id)
        return room_id

    async def leave(room_id):
        await ada.call("POST", "rooms", room_id, "leave", body={})
        path = "rooms", room_id, "joined_members"

        async def has_left():
            return ada.user_id not in (await pat.call("GET", *path))["joined"]

        await eventually(has_left)

    early = await asyncio.gather(*(shared_room(str(v)) for v in (*range(2, 13, 2), 11)))
    await asyncio.to_thread(synapse.copy_so_far, way)
    *shared, left = *await asyncio.gather(*(shared_room(str(v)) for v in range(1, 13, 2))), *early
    await leave(left)
    await leave(shared[-1])
    await pat.set_state(shared[-1], TOPIC, {"topic": "while Ada was away"})
    await join_and_read_back(shared[-1])
    invited, declined = [await pat.create_room(name=n, invite=[ada.user_id]) for n in "ab"]
    await ada.call("POST", "rooms", declined, "leave", body={})

    # Synapse stores every hundredth state whole, and a purge leaves state events as outliers.
    purged = await ada.create_room()
    topics = [await ada.set_state(purged, TOPIC, {"topic": str(n)}) for n in range(130)]
    await ada.send(purged, text("after the topics"))
    wish = {"delete_local_events": True, "purge_up_to_event_id": topics[10]}
    path = f"/_synapse/admin/v1/purge_history/{q(purged)}"
    assert call(synapse.port, "POST", path, wish, ada.access_token)[0] == 200
    outcome = "failed" if way == "live" else "complete"
    await asyncio.to_thread(
        synapse.await_no_rows,
        f"scheduled_tasks WHERE action = 'purge_history' AND status <> '{outcome}'",
    )
    await asyncio.to_thread(synapse.await_no_rows, "partial_state_rooms")

    rooms = [*shared, left, purged]
    before = [await seen_by(ada, room_id) for room_id in rooms]
    order = [event["event_id"] for event in await ada.history(shared[-1])]
    pages = [page async for page in ada.pages(shared[-1], limit=3)]
    cairn = await asyncio.to_thread(synapse.move)
    assert [await seen_by(ada, room_id) for room_id in rooms] == before

    newer = []
    for page in pages:
        newer += page["chunk"]
        if "end" in page:
            older = [e async for each in ada.pages(shared[-1], page["end"]) for e in each["chunk"]]
            assert [event["event_id"] for event in newer + older][::-1] == order

    first_sync = (await ada.sync(0))["rooms"]
    assert set(first_sync["join"]) == {*shared, purged}
    assert list(first_sync["invite"]) == [invited]
    preview = first_sync["invite"][invited]["invite_state"]["events"]
    assert {"name": "a"} in [event["content"] for event in preview]
    await ada.join(invited)
    for room_id in (*shared, invited):
        name = {"membership": "join", "displayname": "On Cairn"}
        await pat.wait_for_event(room_id, await ada.set_state(room_id, MEMBER, name, ada.user_id))
        await ada.wait_for_event(room_id, await pat.send(room_id, text("welcome")), 120)
        assert await ada.state(room_id) == await pat.state(room_id)
    await asyncio.to_thread(cairn.must, "verify")
    assert not tracebacks(cairn)
