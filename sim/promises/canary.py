"""The server's oldest messages, in a light room that no command asks to have compacted."""

import base64
from collections.abc import Callable
from functools import partial

from sim.promises import readers
from sim.promises.doors import ADMIN_API, path_of
from sim.promises.record import now
from sim.promises.world import Member, World

_MESSAGES, _MESSAGE_BYTES = 4, 30_000
"""With its first state, the room has fewer events than `cairn compact` is told to keep."""


async def leave_canary(world: World, token: Callable[[], str]) -> None:
    who = await world.register()
    room = (await world.ask(who, "POST", "/createRoom", {})).json["room_id"]
    sent = []
    for _ in range(_MESSAGES):
        text = base64.b64encode(world.rng.randbytes(_MESSAGE_BYTES)).decode()
        path = path_of("rooms", room, "send", "m.room.message", world.fresh_name())
        reply = await world.ask(who, "PUT", path, {"msgtype": "m.text", "body": text})
        sent.append(reply.json["event_id"])
    world.last_looks.append(partial(_look, world, token, who, room, sent))


async def _look(
    world: World, token: Callable[[], str], who: Member, room: str, sent: list[str]
) -> None:
    shown = {event_id for event_id, _ in (await readers.page_back(world, who, room))["events"]}
    report = (await world.doors.client(token(), "GET", f"{ADMIN_API}/budget")).json
    layers, chain = report["layers"], await readers.chain_of(world, who, room)
    world.note(
        "canary",
        missing=[event_id for event_id in sent if event_id not in shown],
        cut_at=chain[0]["created_ts"] / 1000 if chain else now(),
        size=_MESSAGES * _MESSAGE_BYTES,
        lasting=report["floor_bytes"] - layers["logs"] + layers["messages"],
        room_bytes=report["room_bytes"],
    )
