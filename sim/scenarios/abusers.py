"""Members and servers that each try to take more than their part, in a process of their own.

Every abuse is one attempt, repeated at a fixed pace whatever the answer.
"""

import asyncio
import base64
import contextlib
import itertools
import multiprocessing
import os
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from multiprocessing.connection import Connection
from urllib.parse import quote, urlsplit

import orjson
import uvloop

from sim.clients import Client
from sim.matrix.events import Event
from sim.matrix.signing import Json, Signer
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.remote.history import HISTORY_ENDPOINTS
from sim.remote.link import Link
from sim.remote.room import Room
from sim.scenarios import rig
from sim.servers.authority import Identity
from sim.servers.ports import free_port
from sim.target import Target, trusting
from sim.wire.client import RefusedError, Response
from sim.wire.server import HttpServer, Request

JUNK_BYTES, FILE_BYTES, BODY_BYTES = 60_000, 3_000_000, 13_000_000
UPLOADERS, HANGING_SERVERS, UNFINISHED_BODIES, EXTREMITIES = 8, 20, 100, 600
_SLIDING_SYNC = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"

Tally = dict[str, dict[str, int]]
"""For each abuse, how often it met each status."""
Attempt = Callable[[int], Awaitable[int]]


def junk(size: int = JUNK_BYTES) -> Json:
    return {"msgtype": "m.text", "body": base64.b64encode(os.urandom(size * 3 // 4)).decode()}


@contextlib.contextmanager
def abusing(
    target: Target, identity: Identity, host: str, victim: str, room_id: str
) -> Iterator[Tally]:
    """`victim` is a member, and `room_id` a room of theirs. The tally is filled in at the end.

    The abusers begin at the target's last address, so give a node that stays up there.
    """
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    arguments = (theirs, target, identity, host, victim, room_id)
    child = context.Process(target=_main, args=arguments, daemon=True)
    child.start()
    theirs.close()
    tally: Tally = {}
    try:
        ours.recv()
        yield tally
        ours.send(None)
        tally.update(ours.recv())
    finally:
        child.kill()
        child.join()


def _main(
    pipe: Connection, target: Target, identity: Identity, host: str, victim: str, room_id: str
) -> None:
    async def run() -> None:
        aimed = Target(target.server_name, target.urls[::-1], target.ca_certificate)
        with Federation(identity, aimed, bind=host, host=host) as federation:
            members, servers = Members(aimed), Servers(federation, aimed, victim, room_id)
            abuses = await members.set_up(federation, identity) | await servers.set_up()
            tally = {name: Counter[str]() for name in abuses}
            running = [
                asyncio.create_task(_repeat(attempt, per_second, tally[name]))
                for name, (attempt, per_second) in abuses.items()
            ]
            pipe.send(None)
            await asyncio.to_thread(pipe.recv)
            for task in filter(asyncio.Task.done, running):
                task.result()
            pipe.send({name: dict(statuses) for name, statuses in tally.items()})

    uvloop.run(run())


async def _repeat(attempt: Attempt, per_second: float, statuses: Counter[str]) -> None:
    for number in itertools.count():
        due = time.monotonic() + 1 / per_second
        try:
            statuses[str(await attempt(number))] += 1
        except RefusedError as refusal:
            statuses[str(refusal.response.status)] += 1
        except OSError:
            statuses["no answer"] += 1
        await asyncio.sleep(due - time.monotonic())


class Members:
    def __init__(self, target: Target) -> None:
        self._target = target
        self._http = target.connect()
        self._file = os.urandom(FILE_BYTES)

    async def set_up(
        self, federation: Federation, identity: Identity
    ) -> dict[str, tuple[Attempt, float]]:
        """Each abuse, with its attempts a second."""
        self._users = [await Client(self._target).register(f"greedy{n}") for n in range(UPLOADERS)]
        await self._users[0].create_room()
        self._hanging = [await federation.add_server() for _ in range(HANGING_SERVERS)]
        for server in self._hanging:
            server.delay_seconds = 3600
        self._file_server = f"{federation.host}:{(port := free_port())}"
        files = HttpServer(self._serve, federation.host, port, identity.server_context())
        await files.start()
        return {
            "uploads": (self._upload, 0.5),
            "remote media": (self._download, 1),
            "keys of hanging servers": (self._query_keys, 1),
            "sliding syncs": (self._slide, 4),
            "filters": (self._filter, 10),
        }

    async def _ask(self, method: str, path: str, body: bytes = b"", user: int = 0) -> int:
        bearer = f"Bearer {self._users[user].access_token}"
        return (await self._http.request(method, path, body, bearer)).status

    async def _upload(self, number: int) -> int:
        path = "/_matrix/media/v3/upload"
        at_once = [self._ask("POST", path, self._file, user) for user in range(UPLOADERS)]
        return max(await asyncio.gather(*at_once))

    async def _serve(self, request: Request) -> Response:
        if request.path.startswith("/_matrix/media/"):
            return Response(200, self._file)
        return Response(404, b'{"errcode":"M_UNRECOGNIZED","error":"Too old for that"}')

    async def _download(self, number: int) -> int:
        path = f"/_matrix/client/v1/media/download/{self._file_server}/f{number}"
        return await self._ask("GET", path)

    async def _query_keys(self, number: int) -> int:
        users: Json = {server.user(f"u{number}"): [] for server in self._hanging}
        body = orjson.dumps({"device_keys": users, "timeout": 2000})
        return await self._ask("POST", "/_matrix/client/v3/keys/query", body)

    async def _slide(self, number: int) -> int:
        wanted = [["x", f"{number} {n} " + "a" * 250] for n in range(200)]
        body = orjson.dumps({"lists": {"a": {"ranges": [[0, 5]], "required_state": wanted}}})
        return await self._ask("POST", _SLIDING_SYNC, body)

    async def _filter(self, number: int) -> int:
        rooms = [f"!{number}-{n}:x" for n in range(4000)]
        await self._users[0].sync(0, await self._users[0].upload_filter({"room": {"rooms": rooms}}))
        return 200


class Servers:
    def __init__(self, federation: Federation, target: Target, victim: str, room_id: str) -> None:
        self._federation = federation
        self._target = target
        self._http = target.connect()
        self._victim = victim
        self._room_id = room_id
        self._unfinished: list[asyncio.StreamWriter] = []

    async def set_up(self) -> dict[str, tuple[Attempt, float]]:
        """Each abuse, with its attempts a second."""
        host = await Client(self._target).register("moderator")
        self._links = {
            name: await self._new_link()
            for name in ("invites", "messages", "orphans", "unsigned", "banned", "forks")
        }
        await self._get_banned(host)
        await self._open_announcements(host)
        for link in self._links.values():
            link.patience_seconds = 0
        return {
            "invites": (self._invite, 8),
            "to-device messages": (self._message, 15),
            "made-up parents": (self._orphan, 15),
            "no key": (self._unsigned, 15),
            "events after a ban": (self._speak_while_banned, 15),
            "extremities": (self._fork, 15),
            "unfinished bodies": (self._leave_unfinished, 5),
        }

    async def _new_link(self) -> Link:
        server = await self._federation.add_server()
        server.refused |= HISTORY_ENDPOINTS
        return self._federation.link(server)

    async def _get_banned(self, host: Client) -> None:
        link = self._links["banned"]
        self._line = await rig.open_line(host)
        await rig.feed([link], [self._line.member(_user(link), "join")])
        await host.call("POST", "rooms", self._line.room_id, "ban", body={"user_id": _user(link)})

    async def _open_announcements(self, member: Client) -> None:
        """A remote room in which no local member may speak, and so none merges extremities."""
        link = self._links["forks"]
        signer, owner = link.signer, _user(link)
        room = self._announcements = hosting.found(Room, signer, owner, 11, {})
        self._federation.commons.rooms[room.id] = room
        room.add(
            signer, owner, "m.room.power_levels", {"users": {owner: 100}, "events_default": 50}, ""
        )
        path = f"/join/{quote(room.id)}?server_name={signer.server_name}"
        (await member.request("POST", path, {})).ok()

    async def _invite(self, number: int) -> int:
        link = self._links["invites"]
        room = hosting.found(Room, link.signer, _user(link), 11, {})
        content = {"membership": "invite", "reason": junk()["body"]}
        invite = room.add(link.signer, _user(link), "m.room.member", content, self._victim)
        shown = [{"type": "m.room.name", "state_key": "", "sender": _user(link), "content": junk()}]
        body = {"event": invite.pdu, "room_version": "11", "invite_room_state": shown}
        path = f"/v2/invite/{quote(room.id)}/{quote(invite.id)}"
        return (await link.request("PUT", path, body)).status

    async def _message(self, number: int) -> int:
        link, messages = self._links["messages"], {self._victim: {"*": junk()}}
        content = {"sender": _user(link), "type": "x", "message_id": str(number)}
        await link.send(
            [], [{"edu_type": "m.direct_to_device", "content": content | {"messages": messages}}]
        )
        return 200

    async def _orphan(self, number: int) -> int:
        return await self._send_from_nowhere(self._links["orphans"], self._links["orphans"].signer)

    async def _unsigned(self, number: int) -> int:
        link = self._links["unsigned"]
        return await self._send_from_nowhere(link, Signer(link.signer.server_name, seed=1))

    async def _send_from_nowhere(self, link: Link, signer: Signer) -> int:
        fields = {
            "room_id": self._room_id,
            "sender": _user(link),
            "type": "m.room.message",
            "content": junk(),
            "prev_events": ["$" + "A" * 43],
            "auth_events": [],
            "depth": 9,
            "origin_server_ts": time.time_ns() // 1_000_000,
        }
        await link.send([Event.sign(fields, 11, signer)])
        return 200

    async def _speak_while_banned(self, number: int) -> int:
        """Its events follow its own join, so they pass the rules at their parents."""
        link = self._links["banned"]
        await link.send([self._line.send(_user(link), "m.room.message", junk())])
        return 200

    async def _fork(self, number: int) -> int:
        link, key = self._links["forks"], str(number % EXTREMITIES)
        await link.send(
            [self._announcements.build(link.signer, _user(link), "x", {"n": number}, state_key=key)]
        )
        return 200

    async def _leave_unfinished(self, number: int) -> int:
        """Needs no key: the header names the target itself."""
        url, tls = urlsplit(self._target.urls[0]), trusting(self._target.ca_certificate)
        signature = f'key="{await self._key_id()}",sig="AAAA"'
        head = (
            f"PUT /_matrix/federation/v1/send/{number} HTTP/1.1\r\nHost: x\r\n"
            f'Authorization: X-Matrix origin="{self._target.server_name}",{signature}\r\n'
            f"Content-Length: {BODY_BYTES}\r\n\r\n"
        )
        self._unfinished = [writer for writer in self._unfinished if not writer.is_closing()]
        if len(self._unfinished) < UNFINISHED_BODIES and number < 2 * UNFINISHED_BODIES:
            _, writer = await asyncio.open_connection(url.hostname, url.port, ssl=tls)
            self._unfinished.append(writer)
            writer.write(head.encode() + b" " * (BODY_BYTES - 1))
        return 0

    async def _key_id(self) -> str:
        keys = await self._http.request("GET", "/_matrix/key/v2/server")
        return str(min(keys.ok()["verify_keys"]))


def _user(link: Link) -> str:
    return f"@abuser:{link.signer.server_name}"
