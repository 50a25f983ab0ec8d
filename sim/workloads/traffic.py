"""The sending side of a stage, for one cell. It is open-loop: a slow target never slows it."""

import asyncio
import heapq
import random
import time
from array import array
from collections import deque
from collections.abc import Callable, Coroutine, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from operator import itemgetter

from lru import LRU

from sim.matrix.events import Event
from sim.matrix.signing import Json
from sim.remote.link import MAX_EDUS, MAX_PDUS, Link
from sim.wire.client import RefusedError
from sim.workloads import content, schedule
from sim.workloads.marker import fingerprint, marked_text, write_marker
from sim.workloads.schedule import LocalSend, RemoteSend, Slot, Twist
from sim.workloads.spec import Spec, Stage
from sim.workloads.tally import Fate, Tally
from sim.workloads.voices import LiveRoom, Voice

_EDUS_PER_PDU = (2, 4)
_ROOM_KEY_SHARE = 0.1
_MAX_LOCAL_SENDS = 128
_NUMBERS_REMEMBERED = 256

Spawn = Callable[[Coroutine[None, None, None]], object]


@dataclass(slots=True)
class RoomLog:
    """The events that one stage sent into one room, numbered from zero."""

    fates: bytearray = field(default_factory=bytearray)
    digest: int = 0
    fingerprints: "array[int]" = field(default_factory=lambda: array("I"))
    last_local: int | None = None
    numbers: "LRU[str, int]" = field(default_factory=lambda: LRU(_NUMBERS_REMEMBERED))

    def next_number(self) -> int:
        self.fates.append(Fate.UNCONFIRMED)
        return len(self.fates) - 1

    def confirm(self, number: int, fate: Fate, digest: int) -> None:
        self.fates[number] = fate
        self.digest += digest
        self.fingerprints.append(digest)


@dataclass(slots=True)
class _Built:
    send: RemoteSend
    event: Event
    number: int
    digest: int


class Traffic:
    """Remote events are built as their transaction leaves, on the events that the target has
    confirmed. So the only parents it lacks are those withheld on purpose."""

    def __init__(
        self, spec: Spec, stage: Stage, rooms: Sequence[LiveRoom], tally: Tally, spawn: Spawn
    ) -> None:
        self.logs = {room: RoomLog() for room in rooms}
        self._stage = stage
        self._tally = tally
        self._spawn = spawn
        self._everyday = spec.workload != "bulk"
        name = f"{spec.seed} {stage.number} {rooms[0].plan.cell}"
        self._slots = _plan(spec, stage, rooms, name)
        self._rng = random.Random(f"content {name}")
        self._queues: dict[Link, deque[RemoteSend]] = {}
        self._local: deque[LocalSend] = deque()
        self._local_senders = 0

    async def offer(self) -> None:
        """Returns when the last event has fallen due."""
        for due, work in self._slots:
            await asyncio.sleep(max(0.0, due - self._elapsed()))
            self._tally.lateness.record(self._elapsed() - due)
            if isinstance(work, LocalSend):
                self._offer_local(work)
            else:
                self._offer_remote(work)

    def abandon(self) -> None:
        """Drop what was never sent, so that it does not weigh on the next stage."""
        self._local.clear()
        for queue in self._queues.values():
            queue.clear()

    def _offer_local(self, send: LocalSend) -> None:
        self._tally.count("offered")
        self._local.append(send)
        if self._local_senders < _MAX_LOCAL_SENDS:
            self._local_senders += 1
            self._spawn(self._drain_local())

    def _offer_remote(self, sends: list[RemoteSend]) -> None:
        self._tally.count("offered", sum(1 + (s.twist is Twist.WITHHELD_PARENT) for s in sends))
        link = sends[0].voice.link
        for send in sends:
            send.travelled_before = link.travelled_seconds
        if link not in self._queues:
            self._queues[link] = deque()
            self._spawn(self._drain_remote(link))
        self._queues[link].extend(sends)

    async def _drain_local(self) -> None:
        while self._local:
            try:
                await self._send_local(self._local.popleft())
            except (OSError, RefusedError) as error:
                self._tally.trouble.record("send failed", repr(error))
        self._local_senders -= 1

    async def _send_local(self, send: LocalSend) -> None:
        room, log, rng = send.room, self.logs[send.room], self._rng
        client, room_id = rng.choice(room.senders), room.graph.id
        number = log.next_number()
        # A server's event descends from every event of its own that it has confirmed.
        parents = [] if log.last_local is None else [log.last_local]
        marker = write_marker(self._stage.number, number, send.due, parents)
        kind, body = content.message(rng, marker, client.user_id, room.plan.encrypted)
        event_id = await client.send(room_id, body, kind)
        lag = self._tally.time(self._tally.client_reply, "reply", send.due, self._elapsed())
        self._tally.rush.note_reply("client_reply", send.due, lag)
        log.confirm(number, Fate.LOCAL, fingerprint(event_id, client.user_id, marked_text(body)))
        log.numbers[event_id] = log.last_local = number
        self._tally.count("encrypted", room.plan.encrypted)
        self._tally.count("edus")
        if rng.random() < 0.5:
            await client.call("POST", "rooms", room_id, "receipt", "m.read", event_id, body={})
        else:
            typing = {"typing": rng.random() < 0.5, "timeout": 30_000}
            await client.call("PUT", "rooms", room_id, "typing", client.user_id, body=typing)

    async def _drain_remote(self, link: Link) -> None:
        """One transaction at a time, as the specification demands; what waits goes in the next."""
        queue = self._queues[link]
        most = MAX_EDUS // _EDUS_PER_PDU[1] if self._everyday else MAX_PDUS
        while queue:
            await self._send_transaction(
                link, [queue.popleft() for _ in range(min(most, len(queue)))]
            )
        del self._queues[link]

    async def _send_transaction(self, link: Link, sends: Iterable[RemoteSend]) -> None:
        built: list[_Built] = []
        pdus: list[Event] = []
        edus: list[Json] = []
        for send in sends:
            voice = send.voice
            parents = [voice.last] if voice.is_waiting or send.twist is Twist.FORK else voice.tips()
            built.append(self._build(send, parents))
            if send.twist is Twist.WITHHELD_PARENT:
                self._tally.count("withheld")
                built.append(self._build(send, [voice.last]))
            pdus.append(voice.last)
            if self._everyday:
                edus += self._edus(voice, parents[0])
        try:
            errors = await link.send(pdus, edus)
        except (OSError, RefusedError) as error:
            self._tally.trouble.record("transaction failed", repr(error))
            errors = dict.fromkeys((item.event.id for item in built), "")
        self._tally.count("transactions")
        self._tally.count("edus", len(edus))
        self._settle(built, errors)

    def _build(self, send: RemoteSend, parents: Sequence[Event]) -> _Built:
        voice, rng = send.voice, self._rng
        log = self.logs[voice.room]
        number = log.next_number()
        known = [log.numbers[parent.id] for parent in parents if parent.id in log.numbers]
        text = write_marker(self._stage.number, number, send.due, known)
        if send.membership:
            self._tally.count("membership")
            sender, event = voice.change_membership(rng, text, parents)
        else:
            sender = voice.someone(rng)
            kind, body = content.message(rng, text, sender, voice.room.plan.encrypted)
            self._tally.count("encrypted", voice.room.plan.encrypted)
            event, text = voice.say(sender, kind, body, parents), marked_text(body)
        self._tally.count("merges", len(parents) > 1)
        log.numbers[event.id] = number
        return _Built(send, event, number, fingerprint(event.id, sender, text))

    def _edus(self, voice: Voice, read: Event) -> list[Json]:
        rng, room = self._rng, voice.room
        edus = []
        for _ in range(rng.randint(*_EDUS_PER_PDU)):
            user, dice = voice.someone(rng), rng.random()
            if dice < 0.4:
                edus.append(content.receipt(room.graph.id, user, read.id))
            elif dice < 0.65:
                edus.append(content.typing(rng, room.graph.id, user))
            else:
                edus.append(content.presence(rng, user))
        if room.plan.encrypted and rng.random() < _ROOM_KEY_SHARE:
            devices = (room.steward.user_id, room.steward_devices)
            edus[0] = content.room_key(rng, self._stage.number, voice.someone(rng), *devices)
            self._tally.count("to_device_sent", len(room.steward_devices))
        return edus

    def _settle(self, built: Iterable[_Built], errors: dict[str, str]) -> None:
        """An event that failed still joins the graph: the target can fetch it as a parent."""
        elapsed = self._elapsed()
        for item in built:
            room = item.send.voice.room
            room.graph.publish(item.event)
            item.send.voice.answered = item.event
            if item.event.id not in errors:
                # The way to the target and back is not the target's time.
                away = item.send.voice.link.travelled_seconds - item.send.travelled_before
                replies = self._tally.transaction_reply
                lag = self._tally.time(replies, "reply", item.send.due, elapsed - away)
                self._tally.rush.note_reply("transaction_reply", item.send.due, lag)
                self.logs[room].confirm(item.number, Fate.REMOTE, item.digest)
            elif reason := errors[item.event.id]:
                self._tally.wrong.record("valid event refused", f"{item.event.id}: {reason}")

    def _elapsed(self) -> float:
        return time.time() - self._stage.start


def _plan(spec: Spec, stage: Stage, rooms: Sequence[LiveRoom], name: str) -> Iterator[Slot]:
    usual = schedule.bulk if spec.workload == "bulk" else schedule.everyday
    crowd_rate = stage.rate * schedule.CROWD_SHARE if spec.census.crowd else 0.0
    rest = replace(stage, rate=stage.rate - crowd_rate)
    slots: Iterator[Slot] = heapq.merge(
        usual(random.Random(f"schedule {name}"), rooms, rest),
        schedule.crowd(random.Random(f"crowd {name}"), rooms, replace(stage, rate=crowd_rate)),
        key=itemgetter(0),
    )
    return schedule.in_bursts(slots, spec.burst, stage.seconds) if spec.burst > 1 else slots
