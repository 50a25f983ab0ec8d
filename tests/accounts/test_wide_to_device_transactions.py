"""An EDU for more recipients than a tiny share has space for the IDs of."""

from collections import Counter
from contextlib import suppress
from functools import partial
from itertools import count

import pytest

from cairn.accounts.devices import NewDevice
from cairn.accounts.lifecycle import create_account
from cairn.accounts.to_device import DELIVERED, read_messages
from cairn.accounts.users import Account
from cairn.cluster.budget.payers import Payer
from cairn.cluster.shard.budget_classes import TO_DEVICE
from cairn.protocol.errors import MatrixError
from cairn.services.accounts import to_device
from cairn.services.accounts.to_device import deliver_edus
from tests.accounts.test_full_to_device_share import local
from tests.rigs.time_passing import pass_time
from tests.rooms.room_rig import crash_at_pause

__all__ = ["local"]


def sign_up(number, shard):
    users = [f"@{each:04}:cairn.test" for each in range(number)]
    for user_id in users:
        device = NewDevice("D", user_id.encode(), None, "")
        create_account(shard, user_id, Account(0), "", device, is_by_admin=True)
    return users


def sync(users, shard):
    got = Counter()
    for user_id in users:
        got.update((user_id, each) for each in read_messages(shard, user_id, "D", 0, None)[0])
        read_messages(shard, user_id, "D", shard.position, None)
    return got


def edu(users, server, text):
    payer = Payer(TO_DEVICE.name, server)
    return [(u, (text + u[:5].encode()).ljust(16), {"D": text}, payer) for u in users]


async def test_two_servers_get_through_and_each_message_comes_once(local, monkeypatch):
    users, waiting = await local.on_shard(0, partial(sign_up, 3000)), ["a.test", "b.test"]
    got = await local.on_shard(0, partial(sync, users))
    for turn in range(5):
        for server in list(waiting):
            await local.on_shard(0, partial(sync, users))
            with suppress(MatrixError):
                await local.call(deliver_edus, 0, [edu(users, server, server[0].encode())])
                waiting.remove(server)
            got += await local.on_shard(0, partial(sync, users))
        pass_time(monkeypatch, 600 * (turn + 1))
    assert not waiting
    assert got == Counter((user_id, text) for user_id in users for text in (b"a", b"b"))


@pytest.mark.parametrize("level", [7, 8])
async def test_after_a_crash_at_any_step_a_repeat_delivers_each_once(local, monkeypatch, level):
    monkeypatch.setattr(to_device, "IDS_PER_CURSOR", 2)
    monkeypatch.setattr(to_device, "level_of", lambda _: level)
    users, lengths = await local.on_shard(0, partial(sign_up, 5)), set()
    for number in count():
        work = partial(deliver_edus, index=0, edus=[edu(users, "a.test", text := b"%03d" % number)])
        has_ended = await local.on_shard(0, partial(crash_at_pause, number, work))
        await local.reopen(0)
        lengths |= await local.on_shard(0, lambda s: {len(key) for key, _ in DELIVERED.under(s)})
        await local.on_shard(0, work)
        assert await local.on_shard(0, partial(sync, users)) == Counter((u, text) for u in users)
        if has_ended:
            break
    assert lengths == ({16, 20} if level == 8 else {16}), "Only level 8 stores cursors"
