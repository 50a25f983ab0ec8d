"""A late event whose parent is behind the anchor horizon, from a server that missed a redaction.

It runs after the audit, as the governor drops anchors only when it may cut no more history.
"""

import asyncio
import base64
from collections import Counter

from sim.matrix.events import Event
from sim.matrix.signing import Json
from sim.promises import readers
from sim.promises.doors import ADMIN_API, path_of
from sim.promises.hosts import HostedCairn
from sim.promises.record import COMPACTED
from sim.promises.rig import NODE_BUDGET_BYTES, Rig
from sim.promises.world import Member, World, until
from sim.remote.room import Room
from sim.remote.server import RemoteServer

SETTINGS = {"history.anchor_min_age": "3h"}
"""Longer than any jump of the clocks during the faults."""
_HOURS_LATER = 8
"""The parents of a join are kept for six."""
_STATE_BYTES, _BURST, _BURSTS_PER_NODE = 45_000, 30, 50
_EVERYTHING = '{"room":{"timeline":{"limit":100}}}'


async def probe_expired_anchors(rig: Rig, world: World, server: RemoteServer) -> None:
    world.note("expiry_began")
    who, link, user = await world.register(), world.federation.link(server), server.user("late")
    options = {"preset": "public_chat", "room_version": "11"}
    room_id = (await world.ask(who, "POST", "/createRoom", options)).json["room_id"]
    room = await link.join(room_id, user)
    texts = [{"msgtype": "m.text", "body": world.fresh_name()} for _ in range(11)]
    old = [room.add(server.signer, user, "m.room.message", text) for text in texts[:-1]]
    await link.send(old)
    late = room.build(server.signer, user, "m.room.message", texts[-1])
    await world.ask(who, "PUT", path_of("rooms", room_id, "redact", old[4].id, "redaction"), {})
    for _ in range(20):
        await _send(world, who, room)

    await asyncio.to_thread(_shift_clocks, rig, _HOURS_LATER)
    await _send(world, who, room)
    pressed = await _press_until_expired(rig, world, who, room, old)
    first = (await world.ask(who, "GET", path_of("sync", filter=_EVERYTHING))).json
    state = (await world.ask(who, "GET", path_of("rooms", room_id, "state"))).json
    await asyncio.to_thread(_restart_all, rig)
    await link.send([late])

    async def has_come() -> bool:
        return (await _look_up(world, who, room, late)).get("event_id") == late.id

    await until(has_come)
    path = path_of("sync", filter=_EVERYTHING, since=first["next_batch"])
    synced = (await world.ask(who, "GET", path)).json.get("rooms", {}).get("join", {})
    after = (await world.ask(who, "GET", path_of("rooms", room_id, "state"))).json
    history = await readers.page_back(world, who, room_id)
    world.note(
        "expired",
        room=room_id,
        **pressed,
        old=[event.id for event in old],
        late=late.id,
        synced=[
            e["event_id"] for e in synced.get(room_id, {}).get("timeline", {}).get("events", ())
        ],
        history=[event_id for event_id, _ in history["events"]],
        redacted=await _look_up(world, who, room, old[4]),
        states=[sorted(event["event_id"] for event in each) for each in (state, after)],
    )


async def _press_until_expired(
    rig: Rig, world: World, who: Member, room: Room, old: list[Event]
) -> Json:
    """State cannot be freed, so under a lower budget the governor drops old anchors.

    It takes no messages from so light a room, which is therefore compacted by hand. The cut
    may keep bodies that are still owed to a server, and the governor must later let those go.
    """
    path, body = ADMIN_API + path_of("rooms", room.id, "compact"), {"keep_newest": 1}
    cut = (await world.doors.client(rig.token(), "POST", path, body)).json
    nodes = len(await asyncio.to_thread(rig.cluster.nodes))
    await asyncio.to_thread(rig.set_budget, 10 * nodes * NODE_BUDGET_BYTES)
    heavy = (await world.ask(who, "POST", "/createRoom", {})).json["room_id"]

    async def add_state() -> None:
        path = path_of("rooms", heavy, "state", "org.example.ballast", world.fresh_name())
        text = base64.b64encode(world.rng.randbytes(_STATE_BYTES)).decode()
        await world.ask(who, "PUT", path, {"text": text})

    for _ in range(nodes * _BURSTS_PER_NODE):
        await asyncio.gather(*(add_state() for _ in range(_BURST)))
    await asyncio.to_thread(rig.set_budget, nodes * NODE_BUDGET_BYTES)

    async def status_of(event: Event) -> str:
        answer = await _look_up(world, who, room, event)
        return str(answer.get(COMPACTED, {}).get("status") or answer.get("errcode", "shown"))

    async def has_expired() -> bool:
        return await status_of(old[-1]) == "unknown_or_expired"

    try:
        if await until(has_expired):
            return {"has_expired": True}
        budget = (await world.doors.client(rig.token(), "GET", f"{ADMIN_API}/budget")).json
        clues = {
            "old_events": Counter([await status_of(event) for event in old]),
            "events_cut": cut["events"],
            "floor_bytes": budget["floor_bytes"] - budget["layers"]["logs"],
            "message_bytes": budget["layers"]["messages"],
            "room_bytes": budget["room_bytes"],
            "warnings": budget["warnings"],
        }
        return {"has_expired": False, "clues": clues}
    finally:
        await asyncio.to_thread(rig.set_budget, 10 * nodes * NODE_BUDGET_BYTES)


async def _look_up(world: World, who: Member, room: Room, event: Event) -> Json:
    path = path_of("rooms", room.id, "event", event.id)
    return dict((await world.ask(who, "GET", path, allowed=(200, 404))).json)


async def _send(world: World, who: Member, room: Room) -> None:
    path = path_of("rooms", room.id, "send", "m.room.message", name := world.fresh_name())
    await world.ask(who, "PUT", path, {"msgtype": "m.text", "body": name})


def _shift_clocks(rig: Rig, hours: int) -> None:
    if not isinstance(rig.cluster, HostedCairn):
        raise TypeError("only hosts have clocks of their own")
    for host in rig.cluster.hosts.values():
        host.shift_clock(hours * 3600, has_passed=True)


def _restart_all(rig: Rig) -> None:
    nodes = rig.cluster.nodes()
    rig.cluster.kill(*nodes)
    rig.cluster.restart(*nodes)
    rig.wait_healed(rig.cluster)
