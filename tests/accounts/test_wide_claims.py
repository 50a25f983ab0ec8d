"""Claims of many devices' keys: few run at once, and none is refused for its width."""

import asyncio
from functools import cache, partial
from types import SimpleNamespace

from cairn.accounts.one_time_keys import add_keys
from cairn.accounts.sessions import MAX_DEVICES
from cairn.services.keys.claims import FEW_DEVICES, WIDE_FOR_ONE, claim_local
from tests.rigs.local import LocalCluster

BOT, ADA = "@bot:cairn.test", "@ada:cairn.test"


def front_of(cluster):
    return SimpleNamespace(
        cluster=cluster, server_name="cairn.test", service=cache(lambda make: make(None))
    )


def stock(shard, user_id, devices):
    for device in devices:
        add_keys(shard, user_id, device, {f"a:{device}": b'"key"'}, {})
        shard.pause()


async def test_an_imported_user_with_more_devices_than_the_limit_is_served(tmp_path):
    wanted = {BOT: {f"D{n}": "a" for n in range(2 * MAX_DEVICES + 1)}, ADA: {"PHONE": "a"}}
    async with LocalCluster(tmp_path, shards=1) as local:
        for user_id, devices in wanted.items():
            await local.on_shard(0, partial(stock, user_id=user_id, devices=devices))
        claimed = await claim_local(front := front_of(local.cluster), wanted)
        assert {u: {d: list(keys) for d, keys in got.items()} for u, got in claimed.items()} == {
            u: {d: [f"a:{d}"] for d in devices} for u, devices in wanted.items()
        }
        assert await claim_local(front, wanted) == {}


async def test_wide_claims_take_turns_and_hold_up_no_narrow_one_or_other_shard():
    async def call(operation, user_id, devices):
        running.append(user_id)
        if user_id == BOT and len(devices) > FEW_DEVICES:
            await may_answer.wait()
        return {"D0": {"a:b": b'"key"'}}

    def claim(user_id, count):
        return claim_local(front, {user_id: {f"D{n}": "a" for n in range(count)}})

    running, may_answer = [], asyncio.Event()
    front = front_of(SimpleNamespace(call=call, shard_of=[BOT, ADA].index))
    wide = [asyncio.create_task(claim(BOT, 450)) for _ in range(300)]
    assert await claim(ADA, 450) and await claim(BOT, FEW_DEVICES)
    assert running.count(BOT) == WIDE_FOR_ONE + 1
    may_answer.set()
    assert all(await asyncio.gather(*wide))
