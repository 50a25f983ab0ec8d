"""Every room's state and checkpoints as its creator reads them, to compare across a move."""

import asyncio
import time
from collections.abc import Iterator
from dataclasses import dataclass
from urllib.parse import quote

from sim.clients import Client
from sim.matrix.events import StateKey
from sim.matrix.signing import Json
from sim.moving.admin import SYNAPSE_ADMIN, Caller

_CHECKPOINTS = "/_matrix/client/unstable/coop.kettleworth.compaction/rooms"
_PASSWORD = "a census taker"
_AT_ONCE = 8


@dataclass(frozen=True, slots=True)
class Entry:
    state: dict[StateKey, tuple[str, int]]
    """Each key's event ID and timestamp. Empty if it was not read."""
    checkpoints: list[Json]


class Census:
    def __init__(self) -> None:
        self._tokens: dict[str, asyncio.Task[str]] = {}

    async def take(self, admin: Caller, stateless: str = "") -> dict[str, Entry]:
        """Of the room `stateless`, only the checkpoints are read."""
        entries: dict[str, Entry] = {}
        remaining = iter(await admin.rooms())

        async def take_turns() -> None:
            for room_id in remaining:
                entries[room_id] = await self._read(admin, room_id, room_id != stateless)

        await asyncio.gather(*(take_turns() for _ in range(_AT_ONCE)))
        return entries

    async def final_state(self, admin: Caller, room_id: str) -> dict[StateKey, str]:
        """Cut at the room's end, and read that checkpoint's state. This loads no event's body."""
        await admin.on_room(room_id, "compact", {"keep_newest": 0})
        member, path = await self._member(admin, room_id), f"{_CHECKPOINTS}/{_quoted(room_id)}"
        number = (await _list(member, f"{path}/checkpoints", "checkpoints"))[-1]["number"]
        state = await _list(member, f"{path}/checkpoints/{number}/state", "state")
        return {(each["type"], each["state_key"]): each["event_id"] for each in state}

    async def _read(self, admin: Caller, room_id: str, wants_state: bool) -> Entry:
        member, room = await self._member(admin, room_id), _quoted(room_id)
        path = f"/_matrix/client/v3/rooms/{room}/state"
        events = await member.call("GET", path) if wants_state else []
        return Entry(
            {(e["type"], e["state_key"]): (e["event_id"], e["origin_server_ts"]) for e in events},
            await _list(member, f"{_CHECKPOINTS}/{room}/checkpoints", "checkpoints"),
        )

    async def _member(self, admin: Caller, room_id: str) -> Caller:
        creator = (await admin.call("GET", f"{SYNAPSE_ADMIN}/v1/rooms/{_quoted(room_id)}"))[
            "creator"
        ]
        if creator not in self._tokens:
            self._tokens[creator] = asyncio.create_task(_sign_in(admin, creator))
        return admin.acting_as(await self._tokens[creator])


def _quoted(text: str) -> str:
    return quote(text, safe="")


async def _list(member: Caller, path: str, field: str) -> list[Json]:
    page = await member.call("GET", path)
    items: list[Json] = page[field]
    while "next_batch" in page:
        page = await member.call("GET", f"{path}?from={_quoted(str(page['next_batch']))}")
        items += page[field]
    return items


async def _sign_in(admin: Caller, user_id: str) -> str:
    await admin.change_user(user_id, {"password": _PASSWORD, "logout_devices": False})
    return (await Client(admin.target).login(user_id, _PASSWORD)).access_token


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def differences(before: dict[str, Entry], after: dict[str, Entry], since_ms: int) -> Iterator[str]:
    """Only an event that was made since `since_ms` may have changed a room's state."""
    for room_id, old in before.items():
        if (new := after.get(room_id)) is None:
            yield f"{room_id} is gone"
            continue
        if new.checkpoints[: len(old.checkpoints)] != old.checkpoints:
            yield f"the checkpoints of {room_id} differ"
        for key in old.state.keys() | new.state.keys() if old.state else ():
            was, now = old.state.get(key), new.state.get(key)
            if was != now and (now is None or now[1] < since_ms):
                yield f"{key} in {room_id} was {was}, and is {now}"
