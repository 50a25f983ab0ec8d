"""Values with one writer, who counts upwards. Any read of one shows whether it is stale."""

from typing import Protocol, Self

import orjson

from sim.matrix.events import MEMBER
from sim.matrix.signing import Json
from sim.promises.doors import Answer, path_of
from sim.promises.readers import SLIDING_SYNC
from sim.promises.record import now
from sim.promises.world import Member, World
from sim.remote.server import RemoteServer

_NO_TIMELINE = orjson.dumps({"room": {"timeline": {"limit": 1}}}).decode()
_NO_STATE = orjson.dumps({"room": {"timeline": {"limit": 1}, "state": {"types": []}}}).decode()
_AUDIENCE = 300
_RECEIPTS_CHECKED = 100
"""A first sync has the newest 200."""


class Register(Protocol):
    name: str

    async def write(self, value: int, hasty: bool) -> Answer: ...

    async def read(self, url: str | None) -> tuple[int, Answer]: ...


class _Field:
    def __init__(self, world: World, owner: Member, field: str, *segments: str) -> None:
        self.name = " ".join(segments)
        self._world = world
        self._owner = owner
        self._field = field
        self._path = path_of(*segments)

    async def write(self, value: int, hasty: bool) -> Answer:
        return await self._world.ask(
            self._owner, "PUT", self._path, {self._field: str(value)}, hasty=hasty
        )

    async def read(self, url: str | None) -> tuple[int, Answer]:
        answer = await self._world.ask(self._owner, "GET", self._path, url=url)
        return int(answer.json[self._field]), answer


class _SlidingName(_Field):
    """A room's name, as a new connection of sliding sync gives it."""

    def __init__(self, world: World, owner: Member, room: str) -> None:
        super().__init__(world, owner, "name", "rooms", room, "state", "m.room.name", "")
        self._room = room

    async def read(self, url: str | None) -> tuple[int, Answer]:
        wanted: Json = {"timeline_limit": 1, "required_state": [["m.room.name", ""]]}
        body = {"conn_id": "register", "room_subscriptions": {self._room: wanted}}
        answer = await self._world.ask(
            self._owner, "POST", f"{SLIDING_SYNC}?timeout=0", body, url=url
        )
        (event,) = answer.json["rooms"][self._room]["required_state"]
        return int(event["content"]["name"]), answer


class _Receipt:
    """The number of the message that the owner has read up to, as a first sync gives it."""

    _filter = _NO_TIMELINE

    def __init__(self, world: World, owner: Member, room: str) -> None:
        self.name = f"receipt in {room}"
        self._world = world
        self._owner = owner
        self._room = room
        self._values: dict[str, int] = {}

    async def write(self, value: int, hasty: bool) -> Answer:
        path = path_of("rooms", self._room, "receipt", "m.read", await self._say(value, hasty))
        return await self._world.ask(self._owner, "POST", path, {}, hasty=hasty)

    async def read(self, url: str | None) -> tuple[int, Answer]:
        read, answer = await self._receipts(url)
        return max(map(self._values.__getitem__, read), default=-1), answer

    async def _say(self, value: int, hasty: bool) -> str:
        world, text = self._world, {"msgtype": "m.text", "body": str(value)}
        path = path_of("rooms", self._room, "send", "m.room.message", world.fresh_name())
        sent = await world.ask(self._owner, "PUT", path, text, hasty=hasty)
        self._values[event_id := str(sent.json["event_id"])] = value
        return event_id

    async def _receipts(self, url: str | None) -> tuple[list[str], Answer]:
        path = path_of("sync", timeout=0, filter=self._filter)
        answer = await self._world.ask(self._owner, "GET", path, url=url)
        events = answer.json["rooms"]["join"][self._room].get("ephemeral", {}).get("events", ())
        read = [name for each in events if each["type"] == "m.receipt" for name in each["content"]]
        return read, answer


class RemoteReceipts(_Receipt):
    """Remote users read one message each, in turn, in a room that has many of their receipts.

    The value is the number up to which none is missing, so a later receipt hides no loss.
    """

    _filter = _NO_STATE

    def __init__(self, world: World, owner: Member, room: str, server: RemoteServer) -> None:
        super().__init__(world, owner, room)
        self.name = f"remote receipts in {room}"
        self._server = server
        self._users = [server.user(f"reader{number}") for number in range(_AUDIENCE)]

    @classmethod
    async def gather(cls, world: World, server: RemoteServer) -> Self:
        owner, link = await world.register(), world.federation.link(server)
        made = await world.ask(owner, "POST", "/createRoom", {"preset": "public_chat"})
        self = cls(world, owner, made.json["room_id"], server)
        first, *others = self._users
        room = await link.join(self._room, first)
        joins = [room.add(server.signer, u, MEMBER, {"membership": "join"}, u) for u in others]
        if errors := await link.send_all(joins):
            raise RuntimeError(f"joins were refused: {errors}")
        await self._send(await self._say(-1, False), self._users, False)
        return self

    async def write(self, value: int, hasty: bool) -> Answer:
        reader = self._users[value % _AUDIENCE]
        return await self._send(await self._say(value, hasty), [reader], hasty)

    async def read(self, url: str | None) -> tuple[int, Answer]:
        read, answer = await self._receipts(url)
        shown = set(map(self._values.__getitem__, read))
        newest = max(shown, default=-1)
        missing = set(range(max(0, newest - _RECEIPTS_CHECKED), newest)) - shown
        return min(missing, default=newest + 1) - 1, answer

    async def _send(self, event_id: str, readers: list[str], hasty: bool) -> Answer:
        world, milliseconds = self._world, int(now() * 1000)
        receipts = {u: {"event_ids": [event_id], "data": {"ts": milliseconds}} for u in readers}
        edu = {"edu_type": "m.receipt", "content": {self._room: {"m.read": receipts}}}
        body = {"origin": self._server.name, "origin_server_ts": milliseconds}
        path, signer = path_of("send", world.fresh_name()), self._server.signer
        return await world.doors.peer(
            signer, "PUT", path, body | {"pdus": [], "edus": [edu]}, hasty=hasty
        )


def registers_of(world: World, who: Member, room: str) -> list[Register]:
    return [
        _Field(world, who, "value", "user", who.id, "account_data", "org.example.setting"),
        _Field(world, who, "displayname", "profile", who.id, "displayname"),
        _Field(world, who, "topic", "rooms", room, "state", "m.room.topic", ""),
        _SlidingName(world, who, room),
        _Receipt(world, who, room),
    ]
