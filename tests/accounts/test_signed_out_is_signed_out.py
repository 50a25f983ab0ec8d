"""A sign-out holds, whatever cuts it short and whichever request it overtakes."""

import asyncio
import http.client
import json
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from cairn.accounts import devices, lifecycle
from cairn.accounts.account_data import read_account_data, write_account_data
from cairn.accounts.backups import create_backup
from cairn.accounts.changes import account_changes
from cairn.accounts.cross_signing import set_signing_keys
from cairn.accounts.device_keys import DEVICE_KEYS, upload_keys
from cairn.accounts.filters import store_filter
from cairn.accounts.profiles import set_profile_field
from cairn.accounts.sessions import list_devices
from cairn.accounts.to_device import deliver_messages
from cairn.accounts.users import ACCOUNTS, Account
from cairn.cluster.budget.payers import Payer
from cairn.cluster.shard.budget_classes import TO_DEVICE
from cairn.protocol.errors import MatrixError
from cairn.services.push import pushers
from tests.accounts import members
from tests.accounts.members import V3, fresh_name, operator, register
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import migrate_again
from tests.rigs.waiting import eventually

ADA = "@ada:cairn.test"
SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"


def device(name):
    return devices.NewDevice(name, name.encode(), None, "")


def pusher(device_id):
    return pushers.Pusher("app", "key", device_id, 0, "", b"{}")


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(lifecycle.create_account, ADA, Account(0), "Ada", None)
        for name in "ABC":
            await local.call(devices.sign_in, ADA, device(name), None)
            await local.call(upload_keys, ADA, name, b'{"keys":{}}', {"a:1": b'"k"'}, {})
        await local.call(deliver_messages, ADA, b"t", {"*": b"{}"}, Payer(TO_DEVICE.name, "far"))
        await local.call(write_account_data, ADA, "", "kind", b"{}")
        yield local


async def die_at_the_first_pause(local, work):
    """The shard's owner dies with that much committed, and nobody repeats the call."""
    shard, is_paused = await local.shard(ADA), asyncio.Event()

    def run():
        call, pause = shard.call, shard.pause

        def pause_for_good():
            pause()
            if shard.call is call:
                shard.after_commit(is_paused.set)
                shard.wait(asyncio.sleep(3600))

        shard.pause = pause_for_good
        work(shard)

    running = shard.run(run)
    await is_paused.wait()
    running.cancel()
    await local.reopen(ADA)


def keys_left(shard):
    return list(DEVICE_KEYS.under(shard, ADA))


@pytest.mark.parametrize(
    "sign_out",
    [
        lambda shard: devices.remove_other_devices(shard, ADA, None),
        lambda shard: lifecycle.set_password(shard, ADA, "new", True, None),
        lambda shard: lifecycle.deactivate(shard, ADA, False),
    ],
    ids=["logout", "password", "deactivation"],
)
async def test_the_first_commit_ends_every_token(local, sign_out):
    await local.call(pushers.add_pusher, ADA, pusher("C"), "")
    await die_at_the_first_pause(local, sign_out)
    assert await local.call(list_devices, ADA) == {}
    assert await local.call(pushers.read_pushers, ADA) == []
    await eventually(lambda: local.on_shard(ADA, lambda shard: not keys_left(shard)))


async def test_the_next_owner_finishes_a_deactivation(local):
    await die_at_the_first_pause(local, lambda shard: lifecycle.deactivate(shard, ADA, False))
    await eventually(
        lambda: local.on_shard(ADA, lambda shard: not read_account_data(shard, ADA, "", "kind"))
    )


async def test_what_comes_back_first_inherits_nothing_and_loses_nothing(local, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(devices, "clear_signed_out", lambda *_: None)
        patch.setattr(lifecycle, "_empty", lambda *_: None)
        await local.call(lifecycle.deactivate, ADA, False)
    await local.call(lifecycle.reactivate, ADA)
    await local.call(devices.sign_in, ADA, device("C"), None)
    changes = await local.call(account_changes, ADA, "C", 0)
    assert (changes.to_device, changes.account_data) == ([], [])
    await local.call(upload_keys, ADA, "C", b'{"keys":{}}', {}, {})
    await local.call(write_account_data, ADA, "", "new", b"{}")
    await local.on_shard(ADA, devices.finish_sign_outs)
    await local.on_shard(ADA, lifecycle.finish_deactivations)
    assert len(await local.on_shard(ADA, keys_left)) == 1
    assert await local.call(read_account_data, ADA, "", "new")


async def test_what_an_older_version_left_half_done_is_finished(local):
    await local.on_shard(ADA, lambda shard: pushers.PUSHERS.put(shard, ADA, value=[pusher("Z")]))
    await local.on_shard(ADA, migrate_again(6))
    assert await local.call(pushers.read_pushers, ADA) == []
    closed = Account(0, is_deactivated=True)
    await local.on_shard(ADA, lambda shard: ACCOUNTS.put(shard, ADA, value=closed))
    await local.on_shard(ADA, migrate_again(6))
    assert await local.call(list_devices, ADA) == {}


async def test_a_pusher_that_arrives_after_its_logout_is_refused(local):
    await local.call(pushers.claim_pushkey, "key", "app", ADA, False)
    await local.call(devices.remove_devices, ADA, ["A"])
    with pytest.raises(MatrixError, match="signed out"):
        await local.call(pushers.add_pusher, ADA, pusher("A"), "")
    assert await local.on_shard(0, lambda shard: list(pushers.OWNERS.under(shard))) == []


async def test_no_late_write_lands_in_a_closed_account(local):
    await local.call(lifecycle.deactivate, ADA, True)
    for write, *arguments in [
        (write_account_data, "", "kind", b"{}"),
        (store_filter, b"{}"),
        (create_backup, "a", b"{}"),
        (set_signing_keys, {}, True),
        (set_profile_field, "displayname", b'"Ada"'),
    ]:
        with pytest.raises(MatrixError, match="deactivated"):
            await local.call(write, ADA, *arguments)


def begin(who, method, path, body):
    """Sends a request's head, and waits until its handler asks for the body."""
    data, url = json.dumps(body).encode(), urlsplit(who.url)
    connection = http.client.HTTPConnection(url.hostname, url.port)
    connection.putrequest(method, path)
    connection.putheader("Authorization", f"Bearer {who.token}")
    connection.putheader("Content-Length", str(len(data)))
    connection.putheader("Expect", "100-continue")
    connection.endheaders()
    assert connection.sock.recv(100).startswith(b"HTTP/1.1 100")

    def finish():
        connection.send(data)
        status = connection.getresponse().status
        connection.close()
        return status

    return finish


def test_a_body_that_comes_after_the_logout_is_refused(cairn):
    ada = register(cairn)
    held = [
        begin(ada, "POST", V3 + "/createRoom", {}),
        begin(ada, "POST", "/_matrix/media/v3/upload", "a file"),
    ]
    ada.ok("POST", "/logout")
    assert [finish() for finish in held] == [401, 401]


def test_a_body_that_comes_after_a_demotion_makes_no_admin(cairn):
    ada = register(cairn)
    standing = f"/_synapse/admin/v1/users/{ada.user_id}/admin"
    operator(cairn).ok("PUT", standing, {"admin": True})
    new = f"/_synapse/admin/v2/users/@{fresh_name()}:{cairn.server_name}"
    finish = begin(ada, "PUT", new, {"admin": True})
    operator(cairn).ok("PUT", standing, {"admin": False})
    assert finish() == 403


def test_a_refresh_ends_no_request_but_a_new_sign_in_does(cairn):
    ada = register(cairn)
    reply = ada.ok("POST", "/login", ada.credentials() | {"refresh_token": True})
    phone = members.signed_in(ada.url, reply)
    first, second = (begin(phone, "POST", V3 + "/createRoom", {}) for _ in range(2))
    ada.ok("POST", "/refresh", {"refresh_token": reply["refresh_token"]})
    assert first() == 200
    ada.log_in(device_id=phone.device_id)
    assert second() == 401


@pytest.mark.parametrize("is_sliding", [False, True])
def test_an_open_poll_gets_nothing_that_follows_its_sign_out(cairn, is_sliding):
    old = register(cairn)
    room_id = old.ok("POST", "/createRoom", {})["room_id"]
    if is_sliding:
        body = {"lists": {"all": {"ranges": [[0, 9]], "timeline_limit": 5}}}
        request, params = ("POST", SLIDING, body), {"pos": old.ok("POST", SLIDING, body)["pos"]}
    else:
        request, params = ("GET", "/sync"), {"since": old.sync()["next_batch"]}
    with ThreadPoolExecutor(1) as pool:
        params |= {"timeout": 30_000, "set_presence": "offline"}
        poll = pool.submit(old.request, *request, params=params)
        # Checking the password gives the poll time to park. If it came later it is refused too.
        new = old.log_in(device_id=old.device_id)
        new.ok(
            "PUT",
            f"/rooms/{room_id}/send/m.room.message/1",
            {"msgtype": "m.text", "body": "a secret"},
        )
        assert "a secret" not in poll.result().text
