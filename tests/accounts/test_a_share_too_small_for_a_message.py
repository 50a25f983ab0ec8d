"""However small the share for to-device messages, no room key is dropped for its size."""

import pytest

from cairn.accounts.sessions import DEVICES
from cairn.accounts.to_device import read_messages
from cairn.cluster.budget.payers import Payer
from cairn.cluster.shard.budget_classes import TO_DEVICE, ShareSettings
from cairn.services.accounts.to_device import deliver_each
from tests.rigs.local import LocalCluster

ADA = "@ada:cairn.test"


def test_none_at_all_is_refused():
    with pytest.raises(ValueError, match="cannot be 0"):
        ShareSettings(to_device=0.0)


async def test_a_key_of_over_a_quarter_of_the_share_is_taken(tmp_path, monkeypatch):
    monkeypatch.setattr(DEVICES, "get", lambda *_: True)

    def deliver(name, event):
        delivery = ADA, name, {"PHONE": event}, Payer(TO_DEVICE.name, "b.test")
        return local.call(deliver_each, 0, [delivery], False)

    settings = {"shares": {"to_device": 0.0001}}
    async with LocalCluster(tmp_path, shards=1, settings=settings, budget=200_000_000) as local:
        await deliver(b"fits", b"key")
        await deliver(b"does not", b"x" * 2000)
        assert await local.on_shard(0, lambda s: read_messages(s, ADA, "PHONE", 0, 9)) == (
            [b"key", b"x" * 2000],
            None,
        )
