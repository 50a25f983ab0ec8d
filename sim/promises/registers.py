"""Values with one writer, who counts upwards. Any read of one shows whether it is stale."""

from typing import Protocol

import orjson

from sim.matrix.signing import Json
from sim.promises.doors import Answer, path_of
from sim.promises.readers import SLIDING_SYNC
from sim.promises.world import Member, World

_NO_TIMELINE = orjson.dumps({"room": {"timeline": {"limit": 1}}}).decode()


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

    def __init__(self, world: World, owner: Member, room: str) -> None:
        self.name = f"receipt in {room}"
        self._world = world
        self._owner = owner
        self._room = room
        self._values: dict[str, int] = {}

    async def write(self, value: int, hasty: bool) -> Answer:
        world, room = self._world, self._room
        path = path_of("rooms", room, "send", "m.room.message", world.fresh_name())
        sent = await world.ask(
            self._owner, "PUT", path, {"msgtype": "m.text", "body": str(value)}, hasty=hasty
        )
        self._values[event_id := sent.json["event_id"]] = value
        path = path_of("rooms", room, "receipt", "m.read", event_id)
        return await world.ask(self._owner, "POST", path, {}, hasty=hasty)

    async def read(self, url: str | None) -> tuple[int, Answer]:
        path = path_of("sync", timeout=0, filter=_NO_TIMELINE)
        answer = await self._world.ask(self._owner, "GET", path, url=url)
        events = answer.json["rooms"]["join"][self._room].get("ephemeral", {}).get("events", ())
        read = [name for each in events if each["type"] == "m.receipt" for name in each["content"]]
        return max(map(self._values.__getitem__, read), default=-1), answer


def registers_of(world: World, who: Member, room: str) -> list[Register]:
    return [
        _Field(world, who, "value", "user", who.id, "account_data", "org.example.setting"),
        _Field(world, who, "displayname", "profile", who.id, "displayname"),
        _Field(world, who, "topic", "rooms", room, "state", "m.room.topic", ""),
        _SlidingName(world, who, room),
        _Receipt(world, who, room),
    ]
