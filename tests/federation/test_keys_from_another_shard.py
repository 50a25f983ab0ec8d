"""A room key goes before its message, though they are in the logs of different shards."""

import asyncio
from functools import wraps

import orjson
import pytest

from cairn.federation.send.front.transmitter import Transmitter
from cairn.federation.send.shard import catch_up
from cairn.federation.send.shard.absences import write_off
from cairn.rooms.outbox import outbound_log
from cairn.rooms.outbox.lanes import Recipients
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.outbox.outbound_rows import DurableEdu, Pdu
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

    def last_edu(real, shard, index):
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
    wrap(outbound_log.last_edu, last_edu)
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
