"""Makes a data directory in which 0.5.0 has shown and hidden events wrongly at gaps.

python -m tests.operations.gaps_keepsake PATH-OF-ITS-CAIRN-COMMAND
"""

import asyncio
import contextlib
import sys
import tempfile
from pathlib import Path
from urllib.parse import quote

from sim.clients import Client
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.servers.authority import Authority
from sim.servers.ports import free_port
from sim.target import Target
from tests.federation.dead_servers import OldRoom
from tests.federation.scenes import Scene, text
from tests.federation.test_gaps_and_cuts import forget
from tests.operations.keepsake import KEEPSAKES, OPTIONS, pack
from tests.rigs.cairn import running_cairn
from tests.rigs.waiting import eventually

ARCHIVE = KEEPSAKES / "gaps" / "0.5.0.tar.xz"
PEER, OTHER, GONE = "peer.test", "other.test", "gone.test"
MEMBER, MESSAGE, LEVELS = "m.room.member", "m.room.message", ("m.room.power_levels", "")


class Peers:
    def __init__(self):
        self._ports = {name: free_port() for name in (PEER, OTHER, GONE)}
        hosts = ", ".join(f'"{name}" = "127.0.0.1:{port}"' for name, port in self._ports.items())
        self.settings = {"federation.hosts": f"{{{hosts}}}", "history.min_age": "0s"}

    @contextlib.asynccontextmanager
    async def running(self, cairn):
        with Federation(cairn.authority.issue(*self._ports), Target.of(cairn)) as self.all:
            self.servers = {n: await self.all.add_server(n, p) for n, p in self._ports.items()}
            yield


async def is_listed(client, room_id, event_id):
    return event_id in [event["event_id"] for event in await client.history(room_id)]


async def is_in_state(client, room_id, at, event_id):
    context = await client.request("GET", f"/rooms/{quote(room_id)}/context/{quote(at)}?limit=0")
    return event_id in [event["event_id"] for event in context.ok()["state"]]


class Story(Scene):
    """Each case gives the message that it is about."""

    def lost(self, event):
        del self.room.events[event.id]
        return event

    def ban_bob(self):
        other, content = self.peers.servers[OTHER], {"membership": "ban"}
        return self.room.add(other.signer, other.user("mod"), MEMBER, content, self.bob)

    def say_citing(self, auth):
        return self.room.build(self.peer.signer, self.bob, MESSAGE, text("citing"), auth=auth)

    def auth(self):
        return self.room.auth_events(self.bob, MESSAGE, {}, None)

    async def show(self, *events):
        await self.link.send(events)
        await eventually(lambda: is_listed(self.alice, self.room.id, events[-1].id), 200)
        return events[-1]

    async def lost_parent(self):
        self.lost(self.say("parent"))
        return await self.show(self.say("child"))

    async def foreign_auth_event(self):
        other = await self.link.join(await self.alice.create_room(room_version="11"), self.bob)
        own = [each for each in self.auth() if each.state_key != LEVELS]
        return await self.show(self.say_citing([*own, other.state[LEVELS]]))

    async def late_auth_event(self):
        content = {"membership": "join", "displayname": "Bob"}
        self.late = self.lost(self.room.add(self.peer.signer, self.bob, MEMBER, content, self.bob))
        return await self.show(self.say("child"))

    async def after_a_waiting_ban(self):
        auth, _ = self.auth(), self.lost(self.say("parent"))
        return await self.show(self.ban_bob(), self.say_citing(auth))

    async def shut_out_before_its_verdict(self):
        auth, ban = self.auth(), self.lost(self.ban_bob())
        message = await self.show(self.say_citing(auth))
        await self.alice.set_state(
            self.room.id, "m.room.server_acl", {"allow": ["*"], "deny": [PEER]}
        )
        await self.peers.all.link(self.peers.servers[OTHER]).send([ban])
        await self.alice.wait_for_event(self.room.id, ban.id)
        return message

    async def overtaken_by_its_senders_leave(self):
        await self.link.join(self.room.id, carol := self.peer.user("carol"))
        parent, message, signer = self.say("parent"), self.say("message"), self.peer.signer
        leave = self.room.add(signer, self.bob, MEMBER, {"membership": "leave"}, self.bob)
        *later, last = (self.room.add(signer, carol, MESSAGE, text(n)) for n in range(3))
        forget(self, parent, later[0], knows_state=True)
        await self.show(message, leave, *later)
        self.room.hold(parent)
        await self.show(parent, last)
        return message

    async def parent_of_a_compacted_message(self):
        parent = self.lost(self.say("parent"))
        child = await self.show(self.say("child"))
        for number in range(3):
            await self.alice.send(self.room.id, text(number))
        await asyncio.to_thread(
            self.cairn.run, "compact", "--room", self.room.id, "--keep-newest", "1"
        )
        await self.show(parent, self.say("last", [child]))
        return parent

    async def beside_a_stale_extremity(self):
        other, rule = self.peers.servers[OTHER], {"join_rule": "invite"}
        join = self.join("new")
        closing = self.room.add(other.signer, other.user("mod"), "m.room.join_rules", rule, "")
        first = self.say("first")
        message = self.room.add(self.peer.signer, self.peer.user("new"), MESSAGE, text("new"))
        forget(self, first, message, knows_state=True)
        await self.show(message, self.say("later"))
        await self.show(join, closing, first)
        return message


CASES = {
    "lost_parent": (True, True),
    "foreign_auth_event": (True, False),
    "late_auth_event": (True, False),
    "after_a_waiting_ban": (True, False),
    "shut_out_before_its_verdict": (True, False),
    "overtaken_by_its_senders_leave": (False, True),
    "parent_of_a_compacted_message": (False, True),
    "beside_a_stale_extremity": (False, True),
}
"""Whether the message is in the timeline under 0.5.0, and after the upgrade."""


async def play(cairn, peers, alice, case):
    mod, peer = peers.servers[OTHER].user("mod"), peers.servers[PEER]
    levels = {"users": {alice.user_id: 100, mod: 100}}
    room_id = await alice.create_room(room_version="11", power_level_content_override=levels)
    link, bob = peers.all.link(peer), peer.user("bob")
    story = Story(alice, peer, link, await link.join(room_id, bob), bob)
    await peers.all.link(peers.servers[OTHER]).join(room_id, mod)
    story.cairn, story.peers, story.late = cairn, peers, None
    message = await getattr(story, case)()
    return {"room": room_id, "event": message.id, "late": story.late and story.late.pdu}


async def verify_late_beside_a_gap(peers, alice):
    """A topic that is verified late, and a fetched fork with a gap that does not follow it."""
    host, gone = peers.servers[PEER], peers.servers[GONE]
    peers.all.kill(gone)
    room = hosting.found(peers.all.room, host.signer, host.user("bob"), 11, {gone.user("mod"): 99})
    old = OldRoom(peers.all, host, gone, room)
    old.enter(old.mod)
    beside, topic = old.say(old.bob, "start"), old.add(old.mod, "m.room.topic", {"topic": "x"}, "")
    for number in range(6):
        parent = beside
        room.publish(
            beside := room.build(host.signer, old.bob, MESSAGE, text(number), parents=[parent])
        )
    old.say(old.bob, "merge")
    pdus = [event.pdu for event in room.events.values()]
    forget(old, parent, beside, knows_state=True)
    (await old.join(alice)).ok()
    await alice.history(room.id)
    await peers.all.revive(gone)
    await old.has_the_state(alice)
    assert await is_in_state(alice, room.id, beside.id, topic.id)
    return {"room": room.id, "pdus": pdus, "gap": [parent.id, beside.id], "topic": topic.id}


async def fill(cairn, peers):
    async with peers.running(cairn):
        alice = await Client(Target.of(cairn)).register("alice")
        played = await asyncio.gather(*(play(cairn, peers, alice, case) for case in CASES))
        cases, late_key = (
            dict(zip(CASES, played, strict=True)),
            await verify_late_beside_a_gap(peers, alice),
        )
        for name, case in cases.items():
            assert await is_listed(alice, case["room"], case["event"]) == CASES[name][0], name
        return {"token": alice.access_token, "cases": cases, "late_key": late_key}


def main(program):
    with tempfile.TemporaryDirectory() as scratch:
        directory, authority, peers = (
            Path(scratch) / "server",
            Authority(Path(scratch) / "ca"),
            Peers(),
        )
        options = OPTIONS | {"program": Path(program), "settings": peers.settings}
        with running_cairn(directory, authority, **options) as cairn:
            facts = asyncio.run(fill(cairn, peers))
        ARCHIVE.parent.mkdir(exist_ok=True)
        pack(directory, facts, ARCHIVE)


if __name__ == "__main__":
    main(*sys.argv[1:])
