"""Keys go before the events that need them, and no stale word of a device is believed."""

import asyncio

import orjson

from cairn.accounts import device_lists
from cairn.accounts.device_keys import put_device_keys
from cairn.accounts.devices import remove_devices, sign_in
from cairn.accounts.lifecycle import create_account
from cairn.accounts.users import Account
from cairn.federation.send.front.destination import Destination
from cairn.federation.send.front.transmitter import Transmitter
from cairn.federation.send.shard import catch_up
from cairn.federation.send.shard.absences import write_off
from cairn.rooms.outbox.outbound_rows import Pdu
from tests.accounts.test_account_retention import device
from tests.federation.test_own_outages import log, rig  # noqa: F401
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, new_room, say


async def test_a_key_that_is_queued_during_a_catch_up_goes_before_the_tips(rig, monkeypatch):  # noqa: F811
    async def attempt(self, transaction):
        body = orjson.loads(transaction.body)
        sent.extend([*body["edus"], *(pdu["content"]["body"] for pdu in body["pdus"])])
        return 200

    def add_edu(self, parcel, real=Destination.add_edu):
        real(self, parcel)
        is_queued.set()

    def missed_events(
        shard: object, room_id: str, server: str, start: int, after: int, known: int
    ) -> catch_up.Page:
        is_reading.set()
        shard.wait(is_queued.wait())
        return catch_up.Page([Pdu(tip, "12")])

    sent, is_reading, is_queued = [], asyncio.Event(), asyncio.Event()
    tip = await rig.local.on_shard(0, lambda shard: say(new_room(shard), "hello").event)
    monkeypatch.setattr(Transmitter, "_attempt", attempt)
    monkeypatch.setattr(Destination, "add_edu", add_edu)
    monkeypatch.setattr(catch_up.missed_events, "function", missed_events)
    await rig.local.call(write_off, "b.test", {tip.room_id: None}, [])
    rig.start()
    await eventually(is_reading.is_set)
    await log(rig, [b'"key"'])
    await eventually(lambda: len(sent) > 1)
    await log(rig, [b'"last"'])
    await eventually(lambda: len(sent) > 2)
    assert sent == ["key", "hello", "last"]


async def test_each_update_of_a_device_cites_the_one_before(rig, monkeypatch):  # noqa: F811
    """Otherwise Synapse fetches the list, and tells its clients nothing if that is empty."""
    changes = []
    monkeypatch.setattr(device_lists, "LISTENERS", [lambda _, change: changes.append(change)])
    await rig.local.call(create_account, ADA, Account(0), "Ada", device("A"))
    for name in "BC":
        await rig.local.call(sign_in, ADA, device(name), None)
        await rig.local.on_shard(
            ADA, lambda shard, name=name: put_device_keys(shard, ADA, name, {"a": 1})
        )
    await rig.local.call(remove_devices, ADA, ["A"])
    await rig.local.call(remove_devices, ADA, ["B", "C"])
    cited = [change.edu_content["prev_id"] for change in changes]
    assert cited == [[], [1], [2], [3], [4], [5], [6], [7]]
