"""A change to an account is made whole, or refused whole."""

from types import SimpleNamespace

import pytest

from cairn.accounts.lifecycle import create_account, set_password
from cairn.accounts.users import ACCOUNTS, Account
from cairn.api.client import interactive
from cairn.protocol.errors import MatrixError
from cairn.rooms.ephemeral.presence import STATUS, read_presence
from tests.accounts.test_joins_that_overlap_changes import ADA, front
from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.basics import until
from tests.rigs.migrations import migrate_again
from tests.rigs.waiting import eventually

__all__ = ["front"]


def test_a_refused_name_makes_no_account(cairn):
    operator, path = Operator(cairn), f"{ADMIN}/v2/users/@long-name:{cairn.server_name}"
    assert operator.ask("PUT", path, {"displayname": "n" * 300})[0] == 400
    assert operator.ask("GET", path)[0] == 404


def test_a_closed_account_loses_its_status_and_its_invite_to_notices(cairn):
    operator, member = Operator(cairn), newcomer(cairn)
    status, account = f"/presence/{member.id}/status", f"{ADMIN}/v2/users/{member.id}"
    member.ok("PUT", status, {"presence": "online", "status_msg": "Private"})
    notice = {"user_id": member.id, "content": {"msgtype": "m.text", "body": "Read this"}}
    operator.ok("POST", f"{ADMIN}/v1/send_server_notice", notice)
    operator.ok("POST", f"{ADMIN}/v1/deactivate/{member.id}", {"erase": True})
    operator.ok("PUT", account, {"deactivated": False, "password": member.proof["password"]})
    member.token = member.ok("POST", "/login", member.proof)["access_token"]
    assert "status_msg" not in member.ok("GET", status)
    assert until(lambda: not member.ok("GET", "/sync").get("rooms", {}).get("invite"), 60)


async def test_an_account_that_was_closed_before_the_upgrade_loses_its_status(front):
    def close(shard):
        STATUS.put(shard, ADA, value="Private")
        ACCOUNTS.put(shard, ADA, value=Account(0, is_deactivated=True))

    async def has_none():
        return (await front.call(read_presence, ADA)).status is None

    await front.local.on_shard(0, close)
    await front.local.on_shard(0, migrate_again(195))
    await eventually(has_none)


async def test_a_password_that_is_reset_while_it_is_checked_confirms_nothing(front, monkeypatch):
    async def check_password(*_):
        await front.call(set_password, user_id, "new", True, None)
        return "old"

    await front.call(create_account, user_id := "@eve:cairn.test", Account(0, "old"), "", None)
    monkeypatch.setattr(interactive, "check_password", check_password)
    who = SimpleNamespace(user_id=user_id, device_id="STOLEN")
    proof = interactive.Credentials(interactive.PASSWORD, user=user_id, password="old")
    with pytest.raises(MatrixError, match="Invalid password"):
        await interactive.confirm_password(front, who, proof)
