"""Faults that are timed against a request, since random ones seldom meet these moments.

Each runs beside the usual load, and notes what it expected and what came.
"""

import asyncio
import signal
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from sim.matrix.events import MEMBER, POWER_LEVELS, Event
from sim.matrix.signing import Json
from sim.promises.doors import path_of
from sim.promises.faults import FAULTS
from sim.promises.holes import ForgetfulRoom
from sim.promises.host_faults import Cut, cut_one_link
from sim.promises.rig import Rig
from sim.promises.world import Member, World, until
from sim.remote import hosting
from sim.remote.server import RemoteServer
from sim.servers.cairn import Node
from sim.servers.processes import send_signal

Aimed = Callable[[Rig, World, RemoteServer], Coroutine[Any, Any, None]]

_WRITERS, _CUTS = 24, 4
_DEVICES, _KEYS = 100, 100
_TOPIC = "m.room.topic"
_SETTLING_SECONDS = 3.0
_RESENDING_SECONDS = 30.0
"""A kernel sends again at doubling intervals, so this long after a cut of 10 s it has done so."""


async def write_across_cuts(rig: Rig, world: World, server: RemoteServer) -> None:
    """A call that changed nothing may wait in a cut link, while its successor goes round."""
    backup = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {}}
    key = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True, "session_data": {}}
    written: dict[Member, set[str]] = {}
    while len(written) < _WRITERS:
        who = await world.register()
        if not (await world.ask(who, "POST", "/room_keys/version", backup)).lost_attempts:
            written[who] = set()
    versions = {
        who: (await world.ask(who, "GET", "/room_keys/version")).json["version"] for who in written
    }

    def path(who: Member, *name: str) -> str:
        return path_of("room_keys", "keys", world.places[0].id, *name, version=versions[who])

    async def write(who: Member, url: str) -> None:
        name, ask = world.fresh_name(), partial(world.ask, who, url=url, exempt=True)
        # One with a lost attempt may rightly land at any time.
        if not (await ask("DELETE", path(who, name))).lost_attempts:
            await ask("PUT", path(who, name), key)
            written[who].add(name)

    async def write_across(url: str, cut: Cut) -> None:
        # A worker with news for a front soon closes its own end, and so drops the late call.
        with world.doors.hushed():
            await asyncio.sleep(_SETTLING_SECONDS)
            # First on a whole link, so that the front has its connections and knows the writers.
            await asyncio.gather(*(write(who, url) for who in written))
            with cut:
                await asyncio.gather(*(write(who, url) for who in written))
            await asyncio.sleep(_SETTLING_SECONDS)

    loop = asyncio.get_running_loop()

    def use(url: str, cut: Cut) -> None:
        asyncio.run_coroutine_threadsafe(write_across(url, cut), loop).result()

    for _ in range(_CUTS):
        await asyncio.to_thread(cut_one_link, rig, use)
        await asyncio.to_thread(rig.linger)  # Calls go round for a while after a cut has ended.
    await asyncio.sleep(_RESENDING_SECONDS)
    for who, names in written.items():
        kept = (await world.ask(who, "GET", path(who))).json["sessions"]
        _note(world, "saved", "keys deleted by older requests", [], sorted(names - kept.keys()))


async def kill_in_a_sign_out(rig: Rig, world: World, server: RemoteServer) -> None:
    """Every node dies as soon as the first of a member's devices has been signed out."""
    proof = {"type": "m.login.password", "password": world.fresh_name() * 2}
    body = {"username": world.fresh_name(), "auth": {"type": "m.login.dummy"}} | proof
    user = (await world.doors.client("", "POST", "/register", body)).json["user_id"]
    devices = []
    for number in range(_DEVICES):
        login = proof | {"identifier": {"type": "m.id.user", "user": user}}
        reply = await world.doors.client(
            "", "POST", "/login", login | {"device_id": f"{number:03}"}
        )
        devices.append(Member(user, reply.json["device_id"], reply.json["access_token"]))
        keys = {f"curve25519:{each}": world.fresh_name() for each in range(_KEYS)}
        await world.ask(devices[-1], "POST", "/keys/upload", {"one_time_keys": keys})

    async def is_signed_in(who: Member) -> bool:
        return (await world.ask(who, "GET", "/account/whoami", allowed=(200, 401))).status == 200

    nodes = await asyncio.to_thread(rig.cluster.nodes)
    processes = [each for node in nodes for each in rig.processes(node)]
    asking = asyncio.ensure_future(
        world.ask(devices[0], "POST", "/logout/all", {}, allowed=(200, 401))
    )
    while not asking.done() and await is_signed_in(devices[0]):
        pass
    send_signal(processes, signal.SIGSTOP)  # At once, as a kill first looks for its victims.
    await asyncio.to_thread(_kill_paused, rig, nodes)
    await asking
    left = [who.device for who in devices if await is_signed_in(who)]
    _note(world, "fresh", "devices that outlived a sign-out of all", [], left)


def _kill_paused(rig: Rig, nodes: list[Node]) -> None:
    with rig.fault("kill all in a sign-out", nodes):
        rig.cluster.kill(*nodes)
        rig.cluster.restart(*nodes)


async def contest_a_filled_gap(rig: Rig, world: World, server: RemoteServer) -> None:
    """A gap is crossed, and filled after a failover. A topic's author is then demoted."""
    who, link = await world.register(), world.federation.link(server)
    admin, moderator = server.user("admin"), server.user("moderator")
    room = hosting.found(ForgetfulRoom, server.signer, admin, 11, {moderator: 50})
    world.federation.commons.rooms[room.id] = room

    def add(sender: str, kind: str, content: Json, state_key: str | None = None) -> Event:
        return room.add(server.signer, sender, kind, content, state_key)

    async def push(*events: Event) -> None:
        async def is_shown() -> bool:
            path = path_of("rooms", room.id, "event", events[-1].id)
            return (await world.ask(who, "GET", path, allowed=(200, 404))).status == 200

        if await link.send(events) or not await until(is_shown):
            raise RuntimeError(f"{events[-1].id}, beside a gap in {room.id}, never showed")

    async def speak() -> None:
        path = path_of("rooms", room.id, "send", "m.room.message", world.fresh_name())
        event_id = (await world.ask(who, "PUT", path, {"msgtype": "m.text", "body": ""})).json

        async def has_come() -> bool:
            return event_id["event_id"] in room.events

        await until(has_come)

    add(moderator, MEMBER, {"membership": "join"}, moderator)
    add(admin, _TOPIC, {"topic": "old"}, "")
    await world.ask(who, "POST", path_of("join", room.id, via=server.name), {})
    await speak()
    parent, child = (add(admin, "m.room.message", {"body": ""}) for _ in range(2))
    room.lose([parent])
    await push(child)
    await asyncio.to_thread(FAULTS["kill-holders"], rig)
    room.hold(parent)
    await push(parent)
    topic = add(moderator, _TOPIC, {"topic": "new"}, "")
    levels = room.state[POWER_LEVELS].pdu["content"] | {"users": {admin: 100}}
    await push(topic, add(admin, POWER_LEVELS[0], levels, ""))
    await speak()
    got = (await world.ask(who, "GET", path_of("rooms", room.id, "state", _TOPIC, ""))).json
    _note(world, "state", "the topic after a filled gap", "new", got["topic"])


async def restart_after_a_raise(rig: Rig, world: World, server: RemoteServer) -> None:
    """The server is started by its usual command, which names the budget that it began with."""

    def change() -> tuple[int, int]:
        cluster = rig.cluster
        rig.set_budget(raised := 2 * cluster.status()["budget_bytes"])
        with rig.fault("stop and start", cluster.nodes()):
            cluster.stop()
            cluster.start()
        if (found := cluster.status()["budget_bytes"]) == raised:
            with rig.fault("add a node"):
                cluster.run("node", "add")
        return raised, found

    _note(world, "saved", "the budget after a restart", *await asyncio.to_thread(change))


def _note(world: World, promise: str, what: str, expected: object, got: object) -> None:
    world.note("aimed", promise=promise, what=what, expected=expected, got=got)


AIMED_FAULTS: dict[str, Aimed] = {
    "kill-in-sign-out": kill_in_a_sign_out,
    "contest-gap": contest_a_filled_gap,
    "raise-and-restart": restart_after_a_raise,
}
AIMED_HOST_FAULTS: dict[str, Aimed] = {"write-across-cuts": write_across_cuts}
