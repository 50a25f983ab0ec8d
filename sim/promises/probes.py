"""Writes other than room traffic, and the reads that would show them lost or stale."""

import asyncio
import hashlib
import itertools
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import Any

from sim.matrix.signing import Json, canonical
from sim.promises import readers
from sim.promises.doors import WrongAnswerError, path_of
from sim.promises.record import COMPACTED
from sim.promises.registers import Register, RemoteReceipts, registers_of
from sim.promises.traffic import Traffic
from sim.promises.upload_share import UploadShare
from sim.promises.world import Member, World
from sim.remote.server import RemoteServer

_KEYS = 12
_TEXT = {"msgtype": "m.text", "body": "after the ban"}
_ALGORITHM = "signed_curve25519"
_MEDIA_BYTES = (100, 3_000, 3_000, 40_000, 40_000, 300_000)
_LARGE_MEDIA_BYTES = 3_000_000


class Probes:
    def __init__(self, world: World, traffic: Traffic, token: Callable[[], str]) -> None:
        self.registers: list[Register] = []
        self.kept: list[Callable[[], Awaitable[None]]] = []
        """Each reads back something that was written once."""
        self.key_owners: list[Member] = []
        self.sleeper: Member
        """Gets to-device messages, and first syncs in the audit."""
        self._world = world
        self._traffic = traffic
        self._uploads = UploadShare(world, token)
        self._rng = world.rng
        self._own_rooms: list[tuple[Member, str]] = []

    async def prepare(self, audience: RemoteServer) -> None:
        self.sleeper = await self._world.register()
        await asyncio.gather(*(self._add_registers() for _ in range(4)))
        receipts = await RemoteReceipts.gather(self._world, audience)
        await self._write(receipts, 0)
        self.registers.append(receipts)
        # Whatever is drawn later, one file has fragments on every node before the first fault.
        await self.upload(_LARGE_MEDIA_BYTES)

    async def _add_registers(self) -> None:
        """The room is local, since resolution may rightly undo a change in a shared one."""
        world = self._world
        who = await world.register()
        room = (await world.ask(who, "POST", "/createRoom", {})).json["room_id"]
        self._own_rooms.append((who, room))
        for register in registers_of(world, who, room):
            await self._write(register, 0)
            self.registers.append(register)

    async def write_registers(self, register: Register, is_running: Callable[[], bool]) -> None:
        """A stale read needs a write that gets past a silent node, and then a read that meets it.

        So half the writers are hasty. The others leave no doubt about any value.
        """
        hasty, doors = self.registers.index(register) % 2 == 0, self._world.doors
        for value in itertools.count(1):
            await asyncio.sleep(self._rng.uniform(0.2, 2.0))
            if not is_running():
                return
            await self._write(register, value, hasty)
            for url in self._rng.sample(doors.urls, min(len(doors.urls), 3 if hasty else 1)):
                self._world.spawn(self.read_register(register, url))

    async def _write(self, register: Register, value: int, hasty: bool = False) -> None:
        answer = await register.write(value, hasty)
        self._world.note("written", name=register.name, value=value, **answer.timing)

    async def read_register(self, register: Register | None = None, url: str | None = None) -> None:
        register = register or self._rng.choice(self.registers)
        value, answer = await register.read(url)
        self._world.note("read", name=register.name, value=value, **answer.timing)

    async def read_history(self) -> None:
        """An acknowledged event, just written or long compacted, by each way to reach it."""
        world, place = self._world, self._rng.choice(self._world.places)
        if place.recent:
            event_id = (
                place.recent[-1] if self._rng.random() < 0.6 else self._rng.choice(place.recent)
            )
            ways: list[Callable[..., Awaitable[Any]]] = [
                readers.look_up,
                partial(readers.look_up, as_peer=True),
                readers.read_context,
                readers.read_state_at,
                readers.read_backfill,
            ]
            await self._rng.choice(ways)(world, place, event_id)

    async def send_to_devices(self, sender: Member, is_running: Callable[[], bool]) -> None:
        """One at a time, so that their order is known."""
        world = self._world
        for number in itertools.count():
            await asyncio.sleep(self._rng.uniform(0.1, 0.6))
            if not is_running():
                return
            to = self._rng.choice([self.sleeper, *world.members[:6]])
            user, device, peer = to.id, to.device, self._rng.choice(world.peers)
            content: Json = {"stream": sender.id, "number": number}
            if (draw := self._rng.random()) < 0.3:
                content["stream"] += f" through {peer.server.name}"
                edu = {"sender": peer.resident, "type": readers.DEVICE_MESSAGE}
                body = edu | {"message_id": world.fresh_name()}
                messages = {"messages": {user: {device: content}}}
                peer.push_edu({"edu_type": "m.direct_to_device", "content": body | messages})
                continue
            if draw < 0.5:
                user, device = peer.resident, "DEVICE"
                world.awaited.add((sender.id, number))
            path = path_of("sendToDevice", readers.DEVICE_MESSAGE, world.fresh_name())
            for _ in range(2 if self._rng.random() < 0.1 else 1):
                request = {"messages": {user: {device: content}}}
                await world.ask(sender, "PUT", path, request, hasty=True)
            world.note("device_sent", to=user, **content)
            shared = [place for place in world.places if to in place.members]
            if shared and user == to.id and self._rng.random() < 0.5:
                place = self._rng.choice(shared)
                event_id = await self._traffic.send(place, place.steward)
                world.note("followed", to=user, id=event_id, **content)

    async def upload(self, size: int | None = None) -> None:
        world, who = self._world, self._rng.choice(self._world.members)
        data = self._rng.randbytes(size or self._rng.choice(_MEDIA_BYTES))
        if not (uri := await self._uploads.upload(who, data)):
            return
        path = f"/_matrix/client/v1/media/download/{uri.removeprefix('mxc://')}"

        async def download() -> bytes:
            return (await world.ask(who, "GET", path, allowed=(200, 404))).body

        await self._keep(f"media {uri}", data, download)

    async def redact(self) -> None:
        """The text must never be served again."""
        world, (who, room) = self._world, self._rng.choice(self._own_rooms)
        path = path_of("rooms", room, "send", "m.room.message", world.fresh_name())
        event_id = (await world.ask(who, "PUT", path, _TEXT)).json["event_id"]
        path = path_of("rooms", room, "redact", event_id, world.fresh_name())
        await world.ask(who, "PUT", path, {})

        async def read() -> bytes:
            path = path_of("rooms", room, "event", event_id)
            reply = (await world.ask(who, "GET", path, allowed=(200, 404))).json
            return canonical({} if COMPACTED in reply else reply.get("content"))

        await self._keep(f"redaction of {event_id}", canonical({}), read)

    async def reread(self) -> None:
        if self.kept:
            await self._rng.choice(self.kept)()

    async def _keep(self, name: str, data: bytes, fetch: Callable[[], Awaitable[bytes]]) -> None:
        async def read_back() -> None:
            try:
                got = await fetch()
            except WrongAnswerError as error:
                got = str(error).encode()
            self._world.note("fetched", name=name, digest=_sha(got), start=repr(got[:80]))

        self._world.note("stored", name=name, digest=_sha(data))
        self.kept.append(read_back)
        await read_back()

    async def set_up_encryption(self) -> None:
        """A new device with keys and a backup. Half its one-time keys are claimed at once."""
        world = self._world
        who = await world.register()
        device_keys = {
            "user_id": who.id,
            "device_id": who.device,
            "algorithms": ["m.olm.v1.curve25519-aes-sha2"],
            "keys": {f"curve25519:{who.device}": world.fresh_name()},
            "signatures": {},
        }
        keys = {f"{_ALGORITHM}:{n}": {"key": world.fresh_name()} for n in range(_KEYS)}
        body = {"device_keys": device_keys, "one_time_keys": keys}
        await world.ask(who, "POST", "/keys/upload", body)
        world.note("keys_uploaded", user=who.id, keys=list(keys))
        self.key_owners.append(who)
        await asyncio.gather(*(self.claim(who) for _ in range(_KEYS // 2)))

        async def query() -> bytes:
            request: Json = {"device_keys": {who.id: []}}
            reply = (await world.ask(world.members[0], "POST", "/keys/query", request)).json
            return canonical(reply["device_keys"].get(who.id, {}).get(who.device, {}).get("keys"))

        await self._keep(f"device keys of {who.id}", canonical(device_keys["keys"]), query)
        await self._back_up(who)

    async def _back_up(self, who: Member) -> None:
        world = self._world
        backup = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {}}
        made = await world.ask(who, "POST", "/room_keys/version", backup)
        if made.lost_attempts:
            return  # A lost attempt may yet make a newer version.
        version, secret = made.json["version"], {"ciphertext": world.fresh_name()}
        path = path_of("room_keys", "keys", world.places[0].id, "session", version=version)
        key = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True}
        await world.ask(who, "PUT", path, key | {"session_data": secret})

        async def restore() -> bytes:
            reply = (await world.ask(who, "GET", path, allowed=(200, 404))).json
            return canonical(reply.get("session_data"))

        await self._keep(f"key backup of {who.id}", canonical(secret), restore)

    async def claim(self, owner: Member) -> bool:
        world, body = self._world, {"one_time_keys": {owner.id: {owner.device: _ALGORITHM}}}
        if self._rng.random() < 0.5:
            answer = await world.ask(self._rng.choice(world.members), "POST", "/keys/claim", body)
        else:
            signer = self._rng.choice(world.peers).signer
            answer = await world.doors.peer(signer, "POST", "/user/keys/claim", body)
        keys = list(answer.json["one_time_keys"].get(owner.id, {}).get(owner.device, ()))
        world.note("claimed", user=owner.id, keys=keys, **answer.timing)
        return bool(keys)

    async def ban_and_log_out(self) -> None:
        """A newcomer, whom every node has served, loses a room and then their token."""
        world, place = self._world, self._rng.choice(self._world.places)
        who = await world.register()
        await world.ask(who, "POST", path_of("join", place.id), {})
        joined = (await world.ask(who, "GET", "/sync?timeout=0")).json.get("rooms", {})
        world.note("joined", user=who.id, is_shown=place.id in joined.get("join", ()))
        await self._traffic.send(place, who, is_last=True)
        whoami = partial(world.ask, who, "GET", "/account/whoami")
        await asyncio.gather(*(whoami(url=url, hasty=True) for url in world.doors.urls))
        await world.ask(
            place.steward, "POST", path_of("rooms", place.id, "ban"), {"user_id": who.id}
        )
        secret = await self._traffic.send(place, place.steward, name=(text := world.fresh_name()))
        send = path_of("rooms", place.id, "send", "m.room.message", world.fresh_name())
        await asyncio.gather(
            self._must_fail("a send after a ban", who, "PUT", send, _TEXT),
            self._must_fail(
                "a read after a ban", who, "GET", path_of("rooms", place.id, "event", secret)
            ),
            self._must_not_sync(who, place.id, secret, text),
        )
        logout = await world.ask(who, "POST", "/logout", {}, allowed=(200, 401))
        if logout.status == 200:
            refused = partial(
                self._must_fail, "a token after logout", who, "GET", "/account/whoami"
            )
            await asyncio.gather(*(refused(url=url) for url in world.doors.urls))
            self.kept.append(refused)

    async def _must_fail(
        self, what: str, who: Member, method: str, path: str, body: Json | None = None, **more: Any
    ) -> None:
        answer = await self._world.ask(
            who, method, path, body, allowed=(200, 401, 403, 404), **more
        )
        self._world.note("barred", what=what, user=who.id, got_in=answer.status == 200)

    async def _must_not_sync(self, who: Member, room: str, *secrets: str) -> None:
        answer = await self._world.ask(who, "GET", "/sync?timeout=0")
        got_in = reveals(answer.json, room, secrets)
        self._world.note("barred", what="a sync after a ban", user=who.id, got_in=got_in)


def reveals(sync: Json, room: str, secrets: Iterable[str]) -> bool:
    """Whether a banned user's sync has them joined, or gives away any of these."""
    rooms = sync.get("rooms", {})
    text = canonical(sync).decode()
    return room in rooms.get("join", {}) or any(secret in text for secret in secrets)


def _sha(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]
