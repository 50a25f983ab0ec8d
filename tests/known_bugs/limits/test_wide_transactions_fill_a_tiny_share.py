"""Under a share of 100 kB, two servers each repeat a transaction that reaches 3,000 recipients on
one shard, as time passes. In the control it reaches 100.
"""

from contextlib import suppress

from cairn.accounts.devices import NewDevice
from cairn.accounts.lifecycle import create_account
from cairn.accounts.to_device import read_messages
from cairn.accounts.users import Account
from cairn.cluster.budget.payers import Payer
from cairn.cluster.shard.budget_classes import TO_DEVICE
from cairn.protocol.errors import MatrixError
from cairn.services.accounts.to_device import deliver_edus
from tests.accounts.test_full_to_device_share import local
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.time_passing import pass_time

__all__ = ["local"]


@known_bug("wide-transactions-fill-tiny-share")
async def test_both_are_taken(local, monkeypatch):
    def sign_up(shard):
        for user_id in users:
            create_account(
                shard,
                user_id,
                Account(0),
                "",
                NewDevice("D", user_id.encode(), None, ""),
                is_by_admin=True,
            )

    def sync(shard):
        for user_id in users:
            read_messages(shard, user_id, "D", shard.position, None)

    def edu(server):
        payer = Payer(TO_DEVICE.name, server)
        return [(u, (server[0] + u[:5]).encode().ljust(16), {"D": b"{}"}, payer) for u in users]

    users = [f"@{number:04}:cairn.test" for number in range(100 if CONTROL else 3000)]
    waiting = ["a.test", "b.test"]
    await local.on_shard(0, sign_up)
    for turn in range(5):
        for server in list(waiting):
            await local.on_shard(0, sync)
            with suppress(MatrixError):
                await local.call(deliver_edus, 0, [edu(server)])
                waiting.remove(server)
        pass_time(monkeypatch, 600 * (turn + 1))
    bug_if(waiting)
