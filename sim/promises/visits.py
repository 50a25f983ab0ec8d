"""Joining a room that another server hosts, by a handshake that any fault may interrupt."""

import itertools

from sim.matrix.events import MEMBER
from sim.promises.doors import path_of
from sim.promises.readers import state_name
from sim.promises.record import COMPACTED
from sim.promises.world import World
from sim.remote import hosting
from sim.remote.history import HISTORY_ENDPOINTS
from sim.remote.room import Room
from sim.remote.server import RemoteServer

_RESIDENTS = 20


class Visits:
    """The host serves no history, so whatever a fault takes from the join stays lost."""

    def __init__(self, world: World, host: RemoteServer) -> None:
        self._world = world
        self._host = host
        self._versions = itertools.cycle((12, 11, 10))
        host.refused = set(HISTORY_ENDPOINTS)
        host.on_pdu = lambda pdu: world.reached("host", pdu["content"].get("body"))

    async def probe(self) -> None:
        world, host, room = self._world, self._host, self._found()
        before = {"|".join(key): event.id for key, event in room.state.items()}
        who = await world.register()
        await world.ask(who, "POST", path_of("join", room.id, via=host.name), {})
        text = {"msgtype": "m.text", "body": (name := world.fresh_name())}
        welcome = room.add(host.signer, host.user("founder"), "m.room.message", text | {"body": ""})
        if errors := await world.federation.link(host).send([welcome]):
            raise RuntimeError(f"the host's event was refused: {errors}")
        path = path_of("rooms", room.id, "send", "m.room.message", name)
        said = (await world.ask(who, "PUT", path, text, hasty=True)).json["event_id"]
        world.expect("host", name)

        async def is_there(event_id: str) -> bool:
            path = path_of("rooms", room.id, "event", event_id)
            answer = await world.ask(who, "GET", path, allowed=(200, 404))
            return answer.status == 200 or COMPACTED in answer.json

        async def look(*events: str) -> None:
            """A join that was repeated may have made two events, of which either can win."""
            shown = (await world.ask(who, "GET", path_of("rooms", room.id, "state"))).json
            state = {state_name(event): event for event in shown}
            own = state.pop(f"{MEMBER}|{who.id}", {})
            world.note(
                "visited",
                room=room.id,
                hosts_state=before,
                state={key: event["event_id"] for key, event in state.items()},
                membership=own.get("content", {}).get("membership"),
                missing=[each for each in events if not await is_there(each)],
            )

        await look(said)
        world.last_looks.append(lambda: look(said, welcome.id))

    def _found(self) -> Room:
        signer, founder = self._host.signer, self._host.user("founder")
        room = hosting.found(Room, signer, founder, next(self._versions), {})
        for number in range(_RESIDENTS):
            user = self._host.user(f"resident{number}")
            room.add(signer, user, MEMBER, {"membership": "join"}, user)
        room.add(signer, founder, "m.room.topic", {"topic": self._world.fresh_name()}, "")
        self._world.federation.commons.rooms[room.id] = room
        return room
