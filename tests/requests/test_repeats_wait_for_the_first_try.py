"""A write's messages to other shards are held up, and its client repeats it."""

import asyncio
import json

import pytest

from cairn.accounts.cross_signing import set_signing_keys
from cairn.accounts.device_keys import upload_keys
from cairn.accounts.devices import NewDevice, rename_device, sign_in
from cairn.accounts.identities import (
    EMAIL,
    Identity,
    Link,
    change_links,
    claim_identity,
    remove_link,
)
from cairn.cluster.outbox import OutboxSender
from cairn.services.push import pushers
from tests.accounts.members import Key
from tests.accounts.test_joins_that_overlap_changes import ADA, BOB, front
from tests.rigs.waiting import eventually

__all__ = ["front"]

ADDRESS = Identity(EMAIL, "ada@example.org")
KEYS = json.dumps({"user_id": ADA, "device_id": "PHONE", "keys": {}}).encode()
MASTER = json.dumps(Key(ADA).published("master")).encode()
REMOVE_PUSHER = pushers.remove_pusher, ADA, "app", "key"
WRITES = {
    "claiming a push key": [(pushers.claim_pushkey, "key", "app", BOB, False)] * 2,
    "removing a pusher": [REMOVE_PUSHER] * 2,
    "setting that pusher again": [REMOVE_PUSHER, (pushers.await_release, ADA, "key")],
    "removing an address": [(remove_link, ADA, ADDRESS)] * 2,
    "an admin's doing so": [(change_links, ADA, [ADDRESS], []), (change_links, ADA, [], [])],
    "uploading keys": [(upload_keys, ADA, "PHONE", KEYS, {}, {})] * 2,
    "uploading a master key": [(set_signing_keys, ADA, {"master": MASTER}, False)] * 2,
    "naming a device": [(rename_device, ADA, "PHONE", "Mine")] * 2,
}


async def furnish(front):
    await front.room()
    await front.call(sign_in, ADA, NewDevice("PHONE", b"hash", None, ""), None)
    await front.call(claim_identity, ADDRESS.name, Link(ADA, ADDRESS, 0), True)
    await front.call(pushers.claim_pushkey, "key", "app", ADA, False)
    await front.call(pushers.add_pusher, ADA, pushers.Pusher("app", "key", "PHONE", 0, "", b""), "")


@pytest.mark.parametrize(("first", "repeat"), WRITES.values(), ids=WRITES)
async def test_the_repeat_is_answered_only_once_they_have_arrived(
    front, monkeypatch, first, repeat
):
    async def carry(self, target, real=OutboxSender._carry):
        await is_mended.wait()
        await real(self, target)

    def is_held_up(shard):
        return bool(shard.local(OutboxSender).receipts)

    def run_repeat(shard):
        repeat[0].function(shard, *repeat[1:])
        awaited, shard.call.effects = shard.call.effects, []
        return [effect for effect in awaited if not effect.done()]

    await furnish(front)
    await front.local.on_shard(0, lambda shard: shard.await_effects())
    await eventually(lambda: front.local.on_shard(0, lambda shard: not is_held_up(shard)))
    is_mended = asyncio.Event()
    monkeypatch.setattr(OutboxSender, "_carry", carry)
    trying = asyncio.create_task(front.call(*first))
    try:
        await eventually(lambda: front.local.on_shard(0, is_held_up))
        assert await front.local.on_shard(0, run_repeat)
    finally:
        is_mended.set()
        await trying
