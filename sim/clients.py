"""A scripted Matrix client."""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator, Callable
from typing import Any, Self
from urllib.parse import quote, urlencode

import orjson

from sim.matrix.signing import Json
from sim.target import Target
from sim.wire.client import HttpClient, Response
from sim.wire.retry import persist

_PASSWORD = "simulated member"


class Client:
    """One device. Requests are retried for `patience_seconds`; refusals raise `RefusedError`."""

    def __init__(self, target: Target, http: HttpClient | None = None) -> None:
        self.user_id = ""
        self.device_id = ""
        self.access_token = ""
        self.since: str | None = None
        """Where the next `sync` starts."""
        self.patience_seconds = 60.0
        self.on_retry: Callable[[str], None] | None = None
        self._http = http or target.connect()
        self._transaction_ids = itertools.count(time.time_ns() // 1000)

    async def request(
        self, method: str, path: str, body: Json | None = None, version: str = "v3"
    ) -> Response:
        """`path` follows `/_matrix/client/v3`, and is already encoded."""
        path = f"/_matrix/client/{version}{path}"
        content = b"" if body is None else orjson.dumps(body)
        header = f"Bearer {self.access_token}" if self.access_token else None
        return await persist(
            lambda: self._http.request(method, path, content, header),
            self.patience_seconds,
            self.on_retry,
        )

    async def call(self, method: str, *segments: str, body: Json | None = None) -> Any:
        """The reply to a request that must succeed: `call("GET", "rooms", room_id, "state")`."""
        return (await self.request(method, _path(*segments), body)).ok()

    async def register(self, localpart: str, password: str | None = None) -> Self:
        """Make an account. Hashing is slow, so it has a password only if asked or required."""
        body: Json = {"username": localpart, "auth": {"type": "m.login.dummy"}}
        body |= {"password": password} if password else {}
        response = await self.request("POST", "/register", body)
        if response.status == 401:
            body["auth"]["session"] = response.json()["session"]
            response = await self.request("POST", "/register", body)
        if response.status == 400 and password is None and b"M_USER_IN_USE" not in response.body:
            return await self.register(localpart, _PASSWORD)
        return self._signed_in(response.ok())

    async def login(self, user: str, password: str) -> Self:
        identifier = {"type": "m.id.user", "user": user}
        body = {"type": "m.login.password", "identifier": identifier, "password": password}
        return self._signed_in(await self.call("POST", "login", body=body))

    async def create_room(self, **options: Any) -> str:
        """`options` are the body of `/createRoom`. The room is public unless they say otherwise."""
        body = {"preset": "public_chat", **options}
        return str((await self.call("POST", "createRoom", body=body))["room_id"])

    async def join(self, room: str) -> str:
        return str((await self.call("POST", "join", room, body={}))["room_id"])

    async def invite(self, room_id: str, user_id: str) -> None:
        await self.call("POST", "rooms", room_id, "invite", body={"user_id": user_id})

    async def send(
        self,
        room_id: str,
        content: Json,
        kind: str = "m.room.message",
        transaction_id: str | None = None,
    ) -> str:
        """Returns the event ID. Retries keep the transaction ID."""
        transaction_id = transaction_id or str(next(self._transaction_ids))
        reply = await self.call("PUT", "rooms", room_id, "send", kind, transaction_id, body=content)
        return str(reply["event_id"])

    async def set_state(self, room_id: str, kind: str, content: Json, state_key: str = "") -> str:
        reply = await self.call("PUT", "rooms", room_id, "state", kind, state_key, body=content)
        return str(reply["event_id"])

    async def state(self, room_id: str) -> dict[tuple[str, str], str]:
        """The current state, as event IDs by type and state key."""
        events = await self.call("GET", "rooms", room_id, "state")
        return {(event["type"], event["state_key"]): event["event_id"] for event in events}

    async def wait_for_event(self, room_id: str, event_id: str, timeout_seconds: float = 60) -> Any:
        """The event, once it is readable. A transaction's reply does not prove that it is."""
        path = _path("rooms", room_id, "event", event_id)
        return await self.poll(path, timeout_seconds)

    async def poll(self, path: str, timeout_seconds: float) -> Any:
        """GET `path` until it is no longer a 404."""
        deadline = time.monotonic() + timeout_seconds
        pause = 0.02
        while (response := await self.request("GET", path)).status == 404:
            if time.monotonic() > deadline:
                break
            await asyncio.sleep(pause)
            pause = min(1.5 * pause, 0.5)
        return response.ok()

    async def upload_filter(self, definition: Json) -> str:
        reply = await self.call("POST", "user", self.user_id, "filter", body=definition)
        return str(reply["filter_id"])

    async def sync(self, timeout_ms: int = 30_000, sync_filter: str | None = None) -> Json:
        """One `/sync` from `since`, which it advances. `sync_filter` is an ID or JSON."""
        path = f"/sync?timeout={timeout_ms}"
        if self.since is not None:
            path += f"&since={quote(self.since, safe='')}"
        if sync_filter is not None:
            path += f"&filter={quote(sync_filter, safe='')}"
        reply: Json = (await self.request("GET", path)).ok()
        self.since = reply["next_batch"]
        return reply

    async def pages(
        self, room_id: str, start: str | None = None, to: str | None = None, limit: int = 100
    ) -> AsyncIterator[Json]:
        """Whole `/messages` replies going back from `start`, by default the newest event."""
        while True:
            query = {"dir": "b", "limit": limit, "from": start, "to": to}
            given = urlencode({name: value for name, value in query.items() if value is not None})
            page = (
                await self.request("GET", f"{_path('rooms', room_id, 'messages')}?{given}")
            ).ok()
            yield page
            if page.get("end") in (None, start):
                return
            start = page["end"]

    async def history(self, room_id: str) -> list[Json]:
        """Every event that `/messages` gives, oldest first."""
        return [event async for page in self.pages(room_id) for event in page["chunk"]][::-1]

    def close(self) -> None:
        """Close idle connections. The client stays usable."""
        self._http.close()

    def _signed_in(self, reply: Json) -> Self:
        self.user_id = reply["user_id"]
        self.device_id = reply["device_id"]
        self.access_token = reply["access_token"]
        return self


def _path(*segments: str) -> str:
    return "".join(f"/{quote(segment, safe='')}" for segment in segments)
