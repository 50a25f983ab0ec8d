"""A continuous backup has each confirmed change of credentials. An older one says what it lacks."""

import asyncio

import pytest

from cairn.api.credentials import CREDENTIAL_ROUTES
from cairn.api.http import ROUTES
from cairn.node.features import load_features
from tests.backup.backup_rig import Follower, back_up, refusal, restored
from tests.move.moving_rig import files_holding, in_thread, tracebacks
from tests.rigs.basics import q
from tests.rigs.members import PASSWORD, Member, sign_in
from tests.rigs.waiting import eventually
from tests.rigs.web import call

NEW_PASSWORD = "second-password-2"


def as_admin(server, method, path, body=None):
    secret = (server.data / "secrets/admin.secret").read_text().strip()
    status, reply = call(server.port, method, path, body, secret)
    assert status == 200, reply
    return reply


class People:
    def __init__(self, server):
        self.ada, self.zoe, self.eve, self.max = (
            Member(server, name) for name in ("ada", "zoe", "eve", "max")
        )
        self.rights = f"/_synapse/admin/v1/users/{q(self.max.id)}/admin"
        as_admin(server, "PUT", self.rights, {"admin": True})

    def changes(self, server):
        password = {"new_password": NEW_PASSWORD, "auth": self.zoe.proof}
        closing = f"/_synapse/admin/v1/deactivate/{q(self.eve.id)}"
        return [
            in_thread(self.ada.ok, "POST", "/logout", {}),
            in_thread(self.zoe.ok, "POST", "/account/password", password),
            in_thread(as_admin, server, "POST", closing, {}),
            in_thread(as_admin, server, "PUT", self.rights, {"admin": False}),
            in_thread(self.max.upload_keys),
        ]

    def token_statuses(self):
        return [each.ask("GET", "/account/whoami")[0] for each in (self.ada, self.eve, self.max)]


async def test_a_continuous_backup_has_each_change_once_it_is_confirmed(
    start_cairn, tmp_path, monkeypatch
):
    monkeypatch.setenv("CAIRN_RECOVERY_KEY", "a recovery key")
    old, backups = await in_thread(start_cairn, shards=4), tmp_path / "backups"
    follower = await Follower(old, backups).says()
    people = await in_thread(People, old)
    follower.pause()
    changes = [asyncio.ensure_future(change) for change in people.changes(old)]
    await eventually(lambda: people.token_statuses() == [401, 401, 200])
    assert not any(change.done() for change in changes)
    follower.resume()
    await asyncio.gather(*changes)
    follower.kill()
    await in_thread(old.stop)

    assert not files_holding(backups, (old.data / "secrets/signing.key").read_bytes())
    assert not files_holding(backups, b"taken_ms")
    assert not [path for path in [backups, *backups.rglob("*")] if path.stat().st_mode & 0o077]
    async with restored(old, backups, tmp_path / "new") as new:
        assert "has every sign-out, password and key that was confirmed" in new.said_at_restore
        assert people.token_statuses() == [401, 401, 200]
        tries = ("zoe", PASSWORD), ("eve", PASSWORD), ("zoe", NEW_PASSWORD)
        assert [sign_in(new, *each)[0] for each in tries] == [403, 403, 200]
        assert people.max.ask("PUT", people.rights, {"admin": True})[0] == 403
        assert people.max.devices_of(people.max.id) == [people.max.device]
        assert (await in_thread(new.status))["backup"] is None
    assert not tracebacks(old, new)


async def test_an_older_backup_revives_no_token_and_names_what_it_may_lack(start_cairn, tmp_path):
    old = await in_thread(start_cairn, shards=2)
    people = await in_thread(People, old)
    await back_up(old, tmp_path / "backups")
    await asyncio.gather(*people.changes(old))
    await in_thread(old.stop)
    async with restored(old, tmp_path / "backups", tmp_path / "new", by_default=True) as new:
        assert people.token_statuses() == [401] * 3
        for kind in ("Passwords", "accounts that were closed", "Admin rights", "locks", "--follow"):
            assert kind in new.said_at_restore
        assert sign_in(new, "ada", PASSWORD)[0] == 200


@pytest.mark.parametrize(("is_required", "status"), [("false", 200), ("true", 503)])
async def test_a_backup_that_is_down_is_named_and_holds_no_sign_out_back(
    start_cairn, tmp_path, is_required, status
):
    server = await in_thread(start_cairn, settings={"backup.required": is_required}, shards=2)
    follower = await Follower(server, backups := tmp_path / "backups").says()
    ada = await in_thread(Member, server)
    assert "Backup: " in (await in_thread(server.run, "status")).stdout
    assert b"cairn_backup_lag_seconds" in as_admin(server, "GET", "/_cairn/admin/v1/metrics")
    assert "--unfollow" in await refusal(server, "backup", "--follow", "--to", tmp_path / "other")
    assert "until it is stopped" in await refusal(server, "backup", "--to", backups)

    async def is_named():
        warnings = (await in_thread(server.status))["warnings"]
        return any(str(backups) in each and "behind" in each for each in warnings)

    async def is_forgotten():
        return not await is_named()

    follower.kill()
    assert (await in_thread(ada.ask, "POST", "/logout", {}))[0] == status
    assert ada.ask("GET", "/account/whoami")[0] == 401
    await eventually(is_named)
    await in_thread(server.run, "backup", "--unfollow")
    await eventually(is_forgotten)
    assert not tracebacks(server)


def test_every_route_that_should_wait_exists():
    load_features()
    assert {route[1] for route in ROUTES} >= CREDENTIAL_ROUTES
