"""Reading rooms as clients and remote servers do, and recording what comes back."""

import asyncio
import hashlib
from collections import defaultdict
from collections.abc import Iterable

import orjson

from sim.matrix.signing import Json, canonical
from sim.promises.doors import Answer, path_of
from sim.promises.record import COMPACTED
from sim.promises.world import Member, Place, World

DEVICE_MESSAGE = "org.example.checked"
SLIDING_SYNC = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
_COMPACTION_API = "/_matrix/client/unstable/coop.kettleworth.compaction"
_GAPS = "coop.kettleworth.gaps"
_FILTER = orjson.dumps({"room": {"timeline": {"limit": 20}}}).decode()


def digest(event: Json) -> str:
    """Of what a client event and its PDU have in common."""
    shared = [event.get(name) for name in ("sender", "type", "state_key", "content")]
    return hashlib.sha256(canonical(shared)).hexdigest()[:12]


def _real(events: list[Json]) -> list[Json]:
    return [event for event in events if not event["event_id"].startswith("$notice-")]


def state_name(event: Json) -> str:
    return f"{event['type']}|{event['state_key']}"


async def page_back(
    world: World,
    who: Member,
    room: str,
    start: str | None = None,
    to: str | None = None,
    after: str | None = None,
) -> Json:
    """All that `/messages` gives between two tokens, oldest first, and how it ended.

    With `after`, only what follows that event.
    """
    events: list[Json] = []
    gaps: list[Json] = []
    while True:
        query = {"dir": "b", "limit": "100", "from": start, "to": to}
        page = (await world.ask(who, "GET", path_of("rooms", room, "messages", **query))).json
        ids = [event["event_id"] for event in page["chunk"]]
        if after in ids:
            events += page["chunk"][: ids.index(after)]
            page = {}
            break
        events += page["chunk"]
        gaps += page.get(_GAPS, ())
        if page.get("end") in (None, start) or not page["chunk"]:
            break
        start = page["end"]
    return {
        "events": [[event["event_id"], digest(event)] for event in _real(events)[::-1]],
        "compacted": page.get(COMPACTED),
        "gaps": page.get(_GAPS),
        "gaps_crossed": gaps,
        "has_notice": len(_real(events)) < len(events),
    }


async def look_up(world: World, place: Place, event_id: str, *, as_peer: bool = False) -> Answer:
    """Ask for one event that the cluster is known to have taken."""
    if as_peer:
        signer, path = world.rng.choice(world.peers).signer, path_of("event", event_id)
        answer = await world.doors.peer(signer, "GET", path, allowed=(200, 404))
    else:
        path = path_of("rooms", place.id, "event", event_id)
        answer = await world.ask(place.steward, "GET", path, allowed=(200, 404))
    reply = answer.json
    found = answer.status == 200 and digest(reply["pdus"][0] if as_peer else reply)
    world.note(
        "looked_up",
        room=place.id,
        id=event_id,
        as_peer=as_peer,
        digest=found or None,
        compacted=reply.get(COMPACTED),
        **answer.timing,
    )
    return answer


async def read_context(world: World, place: Place, event_id: str) -> None:
    path = path_of("rooms", place.id, "context", event_id, limit=20)
    answer = await world.ask(place.steward, "GET", path, allowed=(200, 404))
    reply = answer.json
    if answer.status == 404 or "event_id" in reply.get(COMPACTED, {}):
        missing = {"as_peer": False, "digest": None, "compacted": reply.get(COMPACTED)}
        world.note("looked_up", room=place.id, id=event_id, **missing, **answer.timing)
        return
    events = _real([*reply["events_before"][::-1], reply["event"], *reply["events_after"]])
    world.note("context", room=place.id, events=[[e["event_id"], digest(e)] for e in events])


async def read_state_at(world: World, place: Place, event_id: str) -> None:
    path = path_of("state_ids", place.id, event_id=event_id)
    reply = (await world.doors.peer(world.rng.choice(world.peers).signer, "GET", path)).json
    ids, compacted = reply["pdu_ids"], reply.get(COMPACTED)
    world.note("state_at", room=place.id, id=event_id, state=ids, compacted=compacted)


async def read_backfill(world: World, place: Place, event_id: str, limit: int = 20) -> None:
    path = path_of("backfill", place.id, v=event_id, limit=limit)
    signer = world.rng.choice(world.peers).signer
    reply = (await world.doors.peer(signer, "GET", path, allowed=(200, 404))).json
    count, compacted = len(reply.get("pdus", ())), reply.get(COMPACTED)
    world.note(
        "backfill", room=place.id, id=event_id, limit=limit, count=count, compacted=compacted
    )


async def read_checkpoints(world: World, place: Place) -> None:
    world.note("chain", room=place.id, checkpoints=await chain_of(world, place.steward, place.id))


async def chain_of(world: World, who: Member, room: str) -> list[Json]:
    chain: list[Json] = []
    page: Json = {"next_batch": None}
    while "next_batch" in page:
        path = path_of("rooms", room, "checkpoints", **{"from": page["next_batch"]})
        page = (await world.ask(who, "GET", _COMPACTION_API + path)).json
        chain += page["checkpoints"]
    return chain


class Reader:
    """A device that follows `/sync`, and fills each limited timeline from `/messages`."""

    def __init__(self, world: World, member: Member, pause_seconds: float) -> None:
        self.member = member
        self.name = member.id
        self.state: defaultdict[str, dict[str, str]] = defaultdict(dict)
        self._world = world
        self._pause_seconds = pause_seconds
        self._since: str | None = None
        self._graphs = {place.id: place.graph for place in world.places}
        self._is_wanted = True

    async def follow(self) -> None:
        while self._is_wanted:
            await self._world.guarded(self.sync(1000))
            await asyncio.sleep(self._pause_seconds)

    def stop(self) -> None:
        self._is_wanted = False

    async def sync(self, timeout_ms: int) -> bool:
        """Whether it brought any to-device message."""
        world, since = self._world, self._since
        path = path_of("sync", timeout=timeout_ms, since=since, filter=_FILTER)
        reply = (await world.ask(self.member, "GET", path, hasty=True)).json
        self._since = reply["next_batch"]
        messages = reply.get("to_device", {}).get("events", ())
        for message in messages:
            world.note("device_got", to=self.member.id, **message["content"])
        for room, section in reply.get("rooms", {}).get("join", {}).items():
            if room in self._graphs:
                await self._take(room, section, since)
        return bool(messages)

    async def _take(self, room: str, section: Json, since: str | None) -> None:
        timeline = section.get("timeline", {})
        events = _real(timeline.get("events", []))
        self._apply(room, (*section.get("state", {}).get("events", ()), *events))
        fill = None
        if timeline.get("limited"):
            fill = await page_back(self._world, self.member, room, timeline["prev_batch"], since)
        self._note(room, events, fill, timeline.get(COMPACTED))

    def _apply(self, room: str, events: Iterable[Json]) -> None:
        told = {state_name(event): event["event_id"] for event in events if "state_key" in event}
        self.state[room].update(told)
        for name in [name for name, event_id in told.items() if event_id.startswith("$removed-")]:
            del self.state[room][name]

    def _note(
        self, room: str, events: list[Json], fill: Json | None, compacted: Json | None
    ) -> None:
        if events or fill:
            shown = [[event["event_id"], digest(event)] for event in events]
            self._graphs[room].theirs.update(event_id for event_id, _ in shown)
            self._world.note(
                "synced",
                reader=self.name,
                room=room,
                events=shown,
                fill=fill,
                compacted=compacted,
            )


class SlidingReader(Reader):
    """The same by sliding sync, subscribed to all the state of its rooms."""

    def __init__(self, world: World, member: Member, pause_seconds: float) -> None:
        super().__init__(world, member, pause_seconds)
        self.name = f"{member.id}, sliding"
        wanted = {"timeline_limit": 20, "required_state": [["*", "*"]]}
        self._wanted = {place.id: wanted for place in world.places if member in place.members}
        self._newest: dict[str, str] = {}

    async def sync(self, timeout_ms: int) -> bool:
        path = SLIDING_SYNC + path_of(timeout=timeout_ms, pos=self._since)
        body = {"conn_id": "reader", "room_subscriptions": self._wanted}
        reply = (await self._world.ask(self.member, "POST", path, body, hasty=True)).json
        self._since = reply["pos"]
        for room, section in reply.get("rooms", {}).items():
            await self._take(room, section, self._newest.get(room))
        return False

    async def _take(self, room: str, section: Json, since: str | None) -> None:
        """`since` is the newest event that it has, as `/messages` takes no `pos`."""
        events, fill = _real(section.get("timeline", [])), None
        self._apply(room, section.get("required_state", ()))
        if section.get("limited"):
            start = section["prev_batch"]
            fill = await page_back(self._world, self.member, room, start, after=since)
        if fill and fill["events"]:
            self._newest[room] = fill["events"][-1][0]
        if events:
            self._newest[room] = events[-1]["event_id"]
        self._note(room, events, fill, section.get(COMPACTED))
