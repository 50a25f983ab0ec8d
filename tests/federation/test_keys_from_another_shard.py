"""A room key goes before its message, though they are in the logs of different shards."""

import asyncio
from functools import wraps
from itertools import count
from types import SimpleNamespace

import orjson
import pytest

from cairn.federation.send.front import key_order
from cairn.federation.send.front.key_order import KeyOrder
from cairn.federation.send.front.parcels import Parcel
from cairn.federation.send.front.transmitter import Transmitter
from cairn.federation.send.shard import catch_up
from cairn.federation.send.shard.absences import write_off
from cairn.rooms.outbox import outbound_log
from cairn.rooms.outbox.lanes import Recipients
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.outbox.outbound_rows import DurableEdu, Pdu
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from tests.federation.test_own_outages import rig  # noqa: F401
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, new_room, say


@pytest.mark.parametrize("rig", [2], indirect=True)
@pytest.mark.parametrize("is_written_off", [False, True])
async def test_a_message_waits_for_its_senders_shard_to_be_read(rig, monkeypatch, is_written_off):  # noqa: F811
    """As after a restart, a sender reads the room's log before the one that has the key."""

    async def attempt(self, transaction):
        body = orjson.loads(transaction.body)
        sent.extend([*body["edus"], *(pdu["content"].get("body") for pdu in body["pdus"])])
        may_read.set()
        return 200

    def subscribe(real, shard, index, *arguments):
        if index == home:
            shard.wait(may_read.wait())
        real(shard, index, *arguments)

    def last_edus(real, shard, index):
        may_read.set()
        return real(shard, index)

    def wrap(declared, wrapper):
        real = declared.function
        monkeypatch.setattr(declared, "function", wraps(real)(lambda *each: wrapper(real, *each)))

    def speak(shard):
        names = (f"r{n}" for n in range(99) if shard_of(f"!r{n}:cairn.test") != home)
        room = new_room(shard, "10", next(names))
        if not is_written_off:
            monkeypatch.setattr(OutboundLog, "recipients", lambda *_: Recipients(["b.test"]))
        return say(room, "hello").event

    sent, may_read, shard_of = [], asyncio.Event(), rig.local.cluster.shard_of
    home, key = shard_of(ADA), DurableEdu(["b.test"], b'"key"', "")
    monkeypatch.setattr(Transmitter, "_attempt", attempt)
    wrap(outbound_log.subscribe, subscribe)
    wrap(outbound_log.last_edus, last_edus)
    await rig.local.on_shard(home, lambda shard: shard.local(OutboundLog).add_edu(key))
    await rig.local.reopen(home)
    message = await rig.local.on_shard(1 - home, speak)
    if is_written_off:
        missed = catch_up.Page([Pdu(message, "10")])
        wrap(catch_up.missed_events, lambda *_: missed)
        await rig.local.call(write_off, "b.test", {message.room_id: None}, [])
    rig.start()
    await eventually(lambda: len(sent) >= 2)
    assert sent == ["key", "hello"]


class Shards:
    """Three shards on one worker, which answer when the test says so."""

    shard_count, view = 3, SimpleNamespace(plan=[SimpleNamespace(owner="w")] * 3)
    shard_of = int

    def __init__(self, tasks):
        self.asked, self.sent, self._numbers = asyncio.Queue(), [], count(1)
        front = SimpleNamespace(cluster=self)
        self.order = KeyOrder(front, tasks, lambda parcel, *_: self.sent.append(parcel.number))

    async def call(self, operation, index):
        self.asked.put_nowait((index, answer := asyncio.Future()))
        return await answer

    def question(self):
        return asyncio.wait_for(self.asked.get(), 30)

    def speak(self, room_id, home):
        row = Pdu(SimpleNamespace(state_key=None, sender=str(home)), "10")
        assert self.order.hold(Parcel(0, next(self._numbers), 0, 0.0, row, b""), room_id, [])


@pytest.fixture
async def shards():
    yield Shards(tasks := Tasks())
    tasks.cancel()


async def test_one_question_frees_a_workers_rooms_but_not_for_a_later_message(shards):
    for room_id, home in ("!a", 1), ("!b", 2):
        shards.speak(room_id, home)
    _, first = await shards.question()
    shards.speak("!a", 1)
    first.set_result({0: 0, 1: 0, 2: 7})
    _, second = await shards.question()
    await eventually(lambda: shards.sent == [1])
    shards.order.note_read(2, 7)
    await eventually(lambda: shards.sent == [1, 2])
    assert shards.order.first_held() == {0: 3}
    second.set_result({0: 0, 1: 0, 2: 7})
    await eventually(lambda: shards.sent == [1, 2, 3])


async def test_a_silent_shard_holds_only_its_own_members_until_it_answers(shards, monkeypatch):
    monkeypatch.setattr(key_order, "RETRY_S", 0.01)
    for room_id, home in ("!a", 1), ("!b", 2):
        shards.speak(room_id, home)
    (silent, late), (neighbour, answer) = await shards.question(), await shards.question()
    assert (silent, neighbour) == (1, 2)
    answer.set_result({2: 0})
    await eventually(lambda: shards.sent == [2])
    late.set_result({1: 0})
    await eventually(lambda: shards.sent == [2, 1])


async def test_a_message_waits_however_long_the_shard_is_down(shards, monkeypatch):
    shards.speak("!a", 1)
    await shards.question()
    monkeypatch.setattr(key_order, "monotonic_s", count(key_order.monotonic_s()).__next__)
    for _ in range(3600):
        shards.order._start_round()
    await asyncio.sleep(0)
    assert shards.sent == []


async def test_a_message_waits_for_as_long_as_a_backlog_of_keys_is_being_read(shards, monkeypatch):
    shards.speak("!a", 1)
    (await shards.question())[1].set_result({1: 200})
    clock = [key_order.monotonic_s()]
    monkeypatch.setattr(key_order, "monotonic_s", lambda: clock[0])
    for number in range(1, 201):
        await asyncio.sleep(0)
        assert shards.sent == []
        clock[0] += 1
        shards.order._start_round()
        shards.order.note_read(1, number)
    await eventually(lambda: shards.sent == [1])


@pytest.mark.parametrize("rig", [2], indirect=True)
async def test_a_worker_does_not_answer_for_a_shard_that_it_has_closed(rig):  # noqa: F811
    def close_and_ask(shard):
        before = set(shard.local(OutboundLog).last_edus())
        neighbour.host.give_up(neighbour, Unavailable("Closed by the test"))
        return before, set(shard.local(OutboundLog).last_edus())

    await rig.local.call(outbound_log.last_edus, 1)
    neighbour = await rig.local.shard(1)
    assert await rig.local.on_shard(0, close_and_ask) == ({0, 1}, {0})
