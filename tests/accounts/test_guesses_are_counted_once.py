"""The limits on guessing do not grow with the number of fronts."""

import itertools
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
from tests.rigs.basics import until
from tests.rigs.local import LocalCluster
from tests.rigs.members import PASSWORD, Member, sign_in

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


async def is_let_through(local, rate, address):
    try:
        await limits.limit_everywhere(new_front(local), rate, ADA, address)
    except MatrixError:
        return False
    return True


async def member_gets_through(tmp_path, monkeypatch, rate, addresses):
    """In each round a stranger takes all they can, and then the member comes from a new address."""
    now_s, rounds, taken, passes = 0.0, 30, 0, []
    monkeypatch.setattr(limits, "monotonic_s", lambda: now_s)
    async with LocalCluster(tmp_path) as local:
        for number in range(rounds):
            while await is_let_through(local, rate, next(addresses)):
                taken += 1
            passes.append(await is_let_through(local, rate, home := f"192.0.2.{number}"))
            if passes[-1]:
                await limits.refund_everywhere(new_front(local), rate, ADA, home)
            now_s += 1 / rate.per_second
    assert rounds <= taken < rate.burst + rounds
    return passes


@pytest.mark.parametrize("rate", [limits.WRONG_PASSWORD, limits.MAIL_TO], ids=["guesses", "mails"])
@pytest.mark.parametrize("form", ["198.51.100.1", "2001:db8:1:{:x}::1"])
async def test_a_stranger_who_keeps_trying_leaves_others_their_first_tries(
    tmp_path, monkeypatch, rate, form
):
    assert all(
        await member_gets_through(tmp_path, monkeypatch, rate, map(form.format, itertools.count()))
    )


@pytest.mark.parametrize("rate", [limits.WRONG_PASSWORD, limits.MAIL_TO], ids=["guesses", "mails"])
async def test_endless_addresses_gain_no_guess_and_so_delay_the_member(tmp_path, monkeypatch, rate):
    addresses = (f"198.51.100.{number}" for number in itertools.count())
    assert not any(await member_gets_through(tmp_path, monkeypatch, rate, addresses))


def test_synapse_refuses_the_right_password_after_a_few_guesses(start_synapse):
    """With its default limit on failed tries, and none by address."""
    unlimited = {"per_second": 1000, "burst_count": 1000}
    member = Member(server := start_synapse(config={"rc_login": {"address": unlimited}}))
    assert until(lambda: sign_in(server, member.name, "a guess")[0] == 429, 60, 0)
    assert until(
        lambda: [sign_in(server, member.name, each)[0] for each in ("a guess", PASSWORD)][1] == 429
    )


async def test_one_machines_ipv6_addresses_share_a_count(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "monotonic_s", lambda: 0.0)
    async with LocalCluster(tmp_path) as local:
        for number in range(limits.LOGIN.burst):
            await limits.limit_address(new_front(local), limits.LOGIN, f"2001:db8::{number}")
        with pytest.raises(MatrixError, match="Too many"):
            await limits.limit_address(new_front(local), limits.LOGIN, "2001:db8::ffff")
        for address in "2001:db8:0:1::1", "::ffff:192.0.2.1", "no address":
            await limits.limit_address(new_front(local), limits.LOGIN, address)
