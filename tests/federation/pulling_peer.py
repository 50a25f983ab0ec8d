"""A peer in the test's process that queues, drops and pulls events by Synapse's rules."""

import asyncio
from urllib.parse import parse_qs, unquote

import orjson
import pytest

from cairn.federation.client import FederationClient
from cairn.federation.errors import Refused, Unreachable
from cairn.federation.send.front import replay, window
from cairn.federation.send.front.transmitter import Transmitter
from cairn.federation.send.shard import absences
from cairn.federation.serve.front.history import History
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable
from sim.matrix.events import Event

PEER = "b.test"
EXACT = ["timestamp_to_event", "state_ids", "state"]
QUESTIONS = [*EXACT, "event_auth", "event", "backfill", "get_missing_events"]
TRUSTED = {"server": {"name": "Cairn"}}
"""What every other server answers."""


class Peer:
    def __init__(self, rig):
        self.queue, self.stored, self.tips = {}, {}, {}
        self.pushed = self.asked = self.pulls = 0
        self.most_queued = 100
        self.is_working = asyncio.Event()
        self.is_working.set()
        self.can_pull = self.needs_parents = True
        self.lost_answers = set()
        """The numbers of the pulls whose answers never reach it."""
        self.software, self.is_silent = "Synapse", False
        self.names_events = False
        """Its answers to transactions list the events, though it is no Synapse."""
        self.hidden, self.hidden_status = set(), 404
        """The endpoints that its proxy blocks, and with what."""
        self.outliers = {}
        """By ID. They are given by `/event` and as seeds of `/backfill`, but are in no timeline."""
        self.forbids = ""
        """The reason with which it refuses all questions about a room."""
        self.ignored = ()
        """The bodies of messages that it acknowledges and does not queue."""
        self.rejected = ()
        """The bodies of messages that it stores as rejected, and so never gives by date."""
        self._rig, self._has_work = rig, asyncio.Event()

    async def when_sent(self, transaction):
        """A status to answer with, or None to take the transaction."""

    def start_sender(self):
        self._front = self._rig.start()
        return self._front

    def contents(self):
        return [pdu["content"] for pdu in self.stored.values()]

    def bodies(self):
        """Of our messages, in the order in which it stored them."""
        return [each["body"] for each in self.contents() if each.get("body", "theirs") != "theirs"]

    async def take(self, transaction):
        if status := await self.when_sent(transaction):
            return status
        for pdu in orjson.loads(transaction.body)["pdus"]:
            self.pushed += 1
            if pdu["content"].get("body") not in self.ignored:
                self.queue.setdefault(Event.parse(pdu, 12).id, pdu)
        self._has_work.set()
        return 200

    def answer(self, uri, body):
        path, _, query = uri.partition("?")
        endpoint, *segments = map(unquote, path.split("/")[4:])
        if self.is_silent:
            self.asked += endpoint != "version"
            raise Unreachable(PEER, "It is silent")
        if endpoint in self.hidden:
            errcode = "M_FORBIDDEN" if self.hidden_status == 403 else "M_NOT_FOUND"
            raise Refused(PEER, self.hidden_status, {"errcode": errcode, "error": "Proxy"})
        if endpoint == "version":
            return {"server": {"name": self.software}}
        self.asked, query = self.asked + 1, parse_qs(query)
        if self.forbids and endpoint != "event":
            raise Refused(PEER, 403, {"errcode": "M_FORBIDDEN", "error": self.forbids})
        accepted = {
            name: pdu
            for name, pdu in self.stored.items()
            if pdu["content"].get("body") not in self.rejected
        }
        if endpoint == "timestamp_to_event":
            dated = ((pdu.get("origin_server_ts", 0), name) for name, pdu in accepted.items())
            date, name = max((d for d in dated if d[0] <= int(query["ts"][0])), default=(0, "$0"))
            return {"event_id": name, "origin_server_ts": date}
        if endpoint == "backfill":
            held = accepted | self.outliers
            found, front = {}, {name for name in query["v"] if name in held}
            while front and len(found) < int(query["limit"][0]):
                name = max(front, key=lambda name: (held[name].get("depth", 0), name))
                found[name] = held[name]
                front |= accepted.keys() & held[name].get("prev_events", ())
                front -= found.keys()
            return {"pdus": list(found.values())}
        if endpoint == "get_missing_events":
            return {"events": [{} for name in body["latest_events"] if name in accepted]}
        name = query.get("event_id", segments)[-1]
        known = self.stored if endpoint == "event" else accepted
        if name in known or (name in self.outliers and endpoint.startswith("event")):
            return {}
        raise Refused(PEER, 404, {} if endpoint == "event" else {"error": f"No event {name}"})

    async def work(self):
        while await self._has_work.wait() and await self.is_working.wait():
            if len(self.queue) >= self.most_queued:
                cited = {parent for pdu in self.queue.values() for parent in pdu["prev_events"]}
                self.queue = {name: pdu for name, pdu in self.queue.items() if name not in cited}
            if not self.queue:
                self._has_work.clear()
                continue
            event_id, pdu = next(iter(self.queue.items()))
            if event_id not in self.stored:
                if self._lacks_parents(pdu) and self.can_pull:
                    await self._pull(event_id, pdu["room_id"])
                if not (self.needs_parents and self._lacks_parents(pdu)):
                    self._store(pdu)
            del self.queue[event_id]

    def has_joined(self, first):
        """It holds what the event `first` cites, and nothing later."""
        self.stored |= {each: {"content": {}} for each in (*first.auth_events, *first.prev_events)}
        self.tips[first.room_id] = set(first.prev_events)

    def _lacks_parents(self, pdu):
        return not all(parent in self.stored for parent in pdu["prev_events"])

    def _store(self, pdu):
        if (event_id := Event.parse(pdu, 12).id) not in self.stored:
            self.stored[event_id] = pdu
            cited = {
                each for known in self.stored.values() for each in known.get("prev_events", ())
            }
            self.tips[pdu["room_id"]] = {*self.tips.get(pdu["room_id"], ()), event_id} - cited

    async def _pull(self, event_id, room_id):
        self.pulls += 1
        history, tips = self._front.service(History), list(self.tips[room_id])
        try:
            answer = await history.missing_events(PEER, room_id, tips, [event_id], 10, 0)
        except Unavailable:
            return
        for pdu in () if self.pulls in self.lost_answers else answer["events"]:
            self._store(orjson.loads(orjson.dumps(pdu)))


@pytest.fixture
async def peer(rig, monkeypatch):
    async def answer(self, server, method, uri, body=None, **_):
        await asyncio.sleep(0)
        return orjson.dumps(peer.answer(uri, body) if server == PEER else TRUSTED)

    async def attempt(self, transaction):
        if self.server != PEER:
            return 200
        self.names_events = peer.software == "Synapse" or peer.names_events
        return await peer.take(transaction)

    peer = Peer(rig)
    monkeypatch.setattr(Transmitter, "_attempt", attempt)
    monkeypatch.setattr(FederationClient, "call_raw", answer)
    monkeypatch.setattr(absences, "FIRST_REST_MS", 1)
    monkeypatch.setattr(window, "RESEND_S", 3600)
    monkeypatch.setattr(window, "AUDIT_S", 0.02)
    monkeypatch.setattr(replay, "BLIND_S", 0.001)
    monkeypatch.setattr(window, "POLL", Backoff(0.005, 0.02))
    working = asyncio.create_task(peer.work())
    yield peer
    assert working.cancel(), working.exception()
