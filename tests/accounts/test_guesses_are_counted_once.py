"""The limits on guessing do not grow with the number of fronts."""

from functools import cache
from types import SimpleNamespace

import pytest

from cairn.accounts.lifecycle import create_account
from cairn.accounts.users import Account
from cairn.protocol.errors import MatrixError
from cairn.runtime.abandonment import abandoned_if
from cairn.runtime.tasks import Tasks
from cairn.services.accounts import limits
from cairn.services.accounts.passwords import check_password, hash_password
from tests.rigs.local import LocalCluster

ADA = "@ada:cairn.test"


def new_front(local):
    front = SimpleNamespace(cluster=local.cluster, settings=local.settings, tasks=Tasks())
    front.service = cache(lambda factory: factory(front))
    return front


@pytest.mark.parametrize("user_id", [ADA, "@nobody:cairn.test"])
async def test_wrong_passwords_are_counted_for_all_fronts(tmp_path, monkeypatch, user_id):
    monkeypatch.setattr(limits, "monotonic_s", lambda: 0.0)
    async with LocalCluster(tmp_path) as local:
        await local.call(create_account, ADA, Account(0, await hash_password("right")), "", None)
        assert await check_password(new_front(local), ADA, "right")
        for _ in range(limits.WRONG_PASSWORD.burst):
            assert await check_password(new_front(local), user_id, "wrong") is None
        with pytest.raises(MatrixError, match="Too many"):
            await check_password(new_front(local), user_id, "wrong")


async def test_a_right_password_counts_for_nothing_though_its_client_hangs_up(
    tmp_path, monkeypatch
):
    def spend(self, rate, caller, real=limits.Limiter.spend):
        real(self, rate, caller)
        counted.append(caller)

    monkeypatch.setattr(limits, "monotonic_s", lambda: 0.0)
    monkeypatch.setattr(limits.Limiter, "spend", spend)
    counted = []
    async with LocalCluster(tmp_path) as local:
        await local.call(create_account, ADA, Account(0, await hash_password("right")), "", None)
        with abandoned_if(lambda: bool(counted)):
            await check_password(new_front(local), ADA, "right")
        for _ in range(limits.WRONG_PASSWORD.burst):
            assert await check_password(new_front(local), ADA, "wrong") is None
