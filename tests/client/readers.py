"""A client that keeps what it is told, as a real one would."""

import asyncio
import json
from urllib.parse import quote, urlencode

from sim.clients import Client

LAZY = {"lazy_load_members": True}
COMPACTED = "coop.kettleworth.compacted"
SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"


def room_filter(**parts):
    return json.dumps({"room": parts})


def bodies(events):
    return [event["content"]["body"] for event in events if "body" in event["content"]]


def keys(events):
    return {(event["type"], event["state_key"]) for event in events if "state_key" in event}


def section(reply, room_id, name="join"):
    return reply.get("rooms", {}).get(name, {}).get(room_id)


def timeline(reply, room_id, name="join"):
    return (section(reply, room_id, name) or {}).get("timeline", {}).get("events", [])


def ephemeral(reply, room_id, kind):
    events = (section(reply, room_id) or {}).get("ephemeral", {}).get("events", [])
    return [event["content"] for event in events if event["type"] == kind]


class Member(Client):
    async def ask(self, method, path, body=None, **query):
        """Any path of the server, with no retry."""
        query = urlencode({name.rstrip("_"): v for name, v in query.items() if v is not None})
        content = b"" if body is None else json.dumps(body).encode()
        return await self._http.request(
            method, f"{path}?{query}", content, f"Bearer {self.access_token}"
        )

    async def read(self, room_id, *segments, **query):
        path = "/".join(quote(part, safe="") for part in (room_id, *segments))
        return await self.ask("GET", f"/_matrix/client/v3/rooms/{path}", **query)

    async def act(self, room_id, *segments, **body):
        return await self.call("POST", "rooms", room_id, *segments, body=body)

    async def say(self, room_id, *texts):
        return [await self.send(room_id, {"msgtype": "m.text", "body": text}) for text in texts]

    async def sync(self, timeout_ms=30_000, sync_filter=None, presence="offline"):
        query = {"since": self.since, "filter": sync_filter, "set_presence": presence}
        query = urlencode({name: value for name, value in query.items() if value is not None})
        reply = (await self.request("GET", f"/sync?timeout={timeout_ms}&{query}")).ok()
        self.since = reply["next_batch"]
        return reply

    async def now(self, sync_filter=None):
        return await self.sync(0, sync_filter)

    async def until(self, wanted, sync_filter=None):
        """Long-poll until a reply is as wanted."""
        async with asyncio.timeout(45):
            while not wanted(reply := await self.sync(30_000, sync_filter)):
                pass
        return reply


class Mirror:
    """One room as a client builds it from `/sync`."""

    def __init__(self, member, room_id, *, state_after=False, **parts):
        self.member = member
        self.room_id = room_id
        self.state = {}
        self.event_ids = []
        self._query = {"filter": room_filter(**parts), "use_state_after": str(state_after).lower()}
        self._since = None

    async def pull(self, timeout=0):
        query = {**self._query, "since": self._since, "timeout": timeout}
        reply = (await self.member.ask("GET", "/_matrix/client/v3/sync", **query)).ok()
        self._since = reply["next_batch"]
        if room := section(reply, self.room_id):
            events = room["timeline"]["events"]
            self.event_ids += [event["event_id"] for event in events]
            if "state_after" in room:
                changes = room["state_after"]["events"]
            else:
                changes = room["state"]["events"] + events
            self.state |= {
                (event["type"], event["state_key"]): event["event_id"]
                for event in changes
                if "state_key" in event
            }
            self.state = {k: v for k, v in self.state.items() if not v.startswith("$removed-")}
        return room
