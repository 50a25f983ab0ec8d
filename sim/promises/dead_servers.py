"""Rooms with events from a server that is dead, or that has a new key and has dropped the old."""

import itertools

from sim.matrix.events import MEMBER, Event
from sim.matrix.signing import Json, Signer
from sim.promises import readers
from sim.promises.doors import path_of
from sim.promises.world import ENCRYPTION, Member, World, until
from sim.remote import hosting
from sim.remote.history import HISTORY_ENDPOINTS
from sim.remote.room import Room
from sim.remote.server import RemoteServer

_MESSAGES_EACH_SIDE = 4
_MODERATOR, _FOUNDER, _UNVOUCHED = "moderator", "founder", "moderator whose key comes late"


class DeadServers:
    """The host is healthy, and has the old keys, as any server that was in the room would."""

    def __init__(
        self, world: World, host: RemoteServer, rekeyed: RemoteServer, dead: str, unproven: set[str]
    ) -> None:
        self._world = world
        self._unproven = unproven
        self._host = host
        self._dead = dead
        self._rekeyed = rekeyed
        rekeyed.refused = set(HISTORY_ENDPOINTS)
        # Three, two and five, so that every combination comes round.
        self._roles = itertools.cycle((_MODERATOR, _FOUNDER, _UNVOUCHED))
        self._gone = itertools.cycle((dead, rekeyed.name))
        self._versions = itertools.cycle((12, 11, 10, 9, 6))
        self._seeds = itertools.count(1 << 32)

    async def probe(self) -> None:
        world, host, role = self._world, self._host, next(self._roles)
        gone = Signer(next(self._gone), next(self._seeds))
        who, outcast = await world.register(), await world.register()
        room, said = self._found(gone, role, outcast)
        if role != _UNVOUCHED:
            host.known_keys.append(gone)
        join = path_of("join", room.id, via=host.name)
        await world.ask(who, "POST", join, {})
        about: Json = {"room": room.id, "gone": gone.server_name, "role": role}
        if role == _UNVOUCHED:
            path = path_of("rooms", room.id, "send", "m.room.message", world.fresh_name())
            answer = await world.ask(who, "PUT", path, self._text(), allowed=(200, 403))
            # It may have the events on the host's word, and then it must show them.
            state = await self._state(who, room)
            is_told = f"{ENCRYPTION['type']}|" in state
            world.note("sent_in_clear", **about, status=answer.status, shows_encryption=is_told)
            host.known_keys.append(gone)
        answer = await world.ask(outcast, "POST", join, {}, allowed=(200, 403))
        world.note("banned_joined", **about, status=answer.status)
        await self._look(who, room, said, about, {})

        late, moderator = Signer(gone.server_name, next(self._seeds)), f"@mod:{gone.server_name}"
        if role == _FOUNDER:
            # A founder whose server answers, and disowns an event, outranks the host.
            is_dead = gone.server_name == self._dead
            late, moderator = (gone, moderator) if is_dead else (host.signer, host.user("elder"))
        host.known_keys.append(late)
        troll = MEMBER, host.user("troll")
        # The host could have made up a ban that comes after the join, so its key proves nothing.
        unchanged = {} if late is host.signer else {troll: room.state[troll]}
        if unchanged:
            self._unproven.add(room.id)
        room.add(late, moderator, MEMBER, {"membership": "ban"}, troll[1])
        said.append(self._say(room))
        if errors := await world.federation.link(host).send(said[-1:]):
            raise RuntimeError(f"the host's event was refused: {errors}")
        await self._look(who, room, said, about, unchanged)
        if unchanged and gone.server_name != self._dead:
            # Its owner's word does prove it. Other probes are waiting for keys of their own.
            self._rekeyed.old_keys, unchanged = [*self._rekeyed.old_keys, late], {}
            await self._look(who, room, said, about, unchanged)
            self._rekeyed.old_keys = [key for key in self._rekeyed.old_keys if key is not late]
            self._unproven.discard(room.id)
        world.last_looks.append(lambda: self._look(who, room, said, about, unchanged, False))

    def _found(self, gone: Signer, role: str, outcast: Member) -> tuple[Room, list[Event]]:
        host, moderator = self._host, f"@mod:{gone.server_name}"
        users = [(host.signer, host.user("elder")), (gone, moderator)]
        (signer, founder), (other_signer, other) = users[::-1] if role == _FOUNDER else users
        room = hosting.found(Room, signer, founder, next(self._versions), {other: 99})
        room.add(other_signer, other, MEMBER, {"membership": "join"}, other)
        room.add(
            host.signer, host.user("troll"), MEMBER, {"membership": "join"}, host.user("troll")
        )
        room.add(gone, moderator, ENCRYPTION["type"], ENCRYPTION["content"], "")
        room.add(gone, moderator, MEMBER, {"membership": "ban"}, outcast.id)
        said = [self._say(room) for _ in range(_MESSAGES_EACH_SIDE)]
        nameless = Signer(gone.server_name, next(self._seeds))
        room.add(nameless, moderator, "m.room.message", self._text())
        said += [self._say(room) for _ in range(_MESSAGES_EACH_SIDE)]
        self._world.federation.commons.rooms[room.id] = room
        return room, said

    def _text(self) -> Json:
        return {"msgtype": "m.text", "body": self._world.fresh_name()}

    def _say(self, room: Room) -> Event:
        return room.add(self._host.signer, self._host.user("elder"), "m.room.message", self._text())

    async def _state(self, who: Member, room: Room) -> dict[str, str]:
        """Without the member's join. One that was repeated may have made two events."""
        shown = (await self._world.ask(who, "GET", path_of("rooms", room.id, "state"))).json
        return {readers.state_name(e): e["event_id"] for e in shown if e["state_key"] != who.id}

    async def _look(
        self,
        who: Member,
        room: Room,
        said: list[Event],
        about: Json,
        unchanged: dict[tuple[str, str], Event],
        may_wait: bool = True,
    ) -> None:
        """Keys and history are fetched in the background, so the right answer may take a while."""
        proven = {**room.state, **unchanged}
        hosts = {"|".join(key): event.id for key, event in proven.items() if key[1] != who.id}
        found: Json = {"hosts_state": hosts, "said": [event.id for event in said]}

        async def agrees() -> bool:
            history = await readers.page_back(self._world, who, room.id)
            found["shown"] = [each for each, _ in history["events"] if each in found["said"]]
            found["is_cut"] = bool(history["compacted"])
            found["state"] = await self._state(who, room)
            is_whole = found["is_cut"] or found["shown"] == found["said"]
            return bool(is_whole and found["state"] == hosts)

        await (until(agrees) if may_wait else agrees())
        self._world.note("old_room", **about, **found)
