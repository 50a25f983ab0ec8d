"""By default a restore revives no token, and lets nobody take a name that it lost."""

import asyncio

from sim.clients import Client
from sim.target import Target
from tests.backup.backup_rig import back_up, restored
from tests.move.moving_rig import in_thread, tracebacks
from tests.real_clients.people import PASSWORD
from tests.rigs.waiting import eventually

LOGIN = {"type": "m.login.password", "user": "ada", "password": PASSWORD, "device_id": "PHONE"}
PUSHER = {
    "kind": "http",
    "app_id": "a",
    "pushkey": "k",
    "app_display_name": "A",
    "device_display_name": "D",
    "lang": "en",
    "data": {"url": "http://127.0.0.1:9/_matrix/push/v1/notify"},
}


async def is_softly_refused(client, method="GET", path="/account/whoami", body=None):
    reply = await client.request(method, path, body)
    return reply.status == 401 and reply.json()["soft_logout"]


async def test_every_token_ends_and_its_device_keeps_what_it_had(start_cairn, tmp_path):
    old = await in_thread(start_cairn, shards=2)
    stolen, phone = await Client(Target.of(old)).register("ada", PASSWORD), Client(Target.of(old))
    await stolen.call("POST", "pushers", "set", body=PUSHER)
    session = await phone.call("POST", "login", body=LOGIN | {"refresh_token": True})
    phone.access_token, ada = session["access_token"], stolen.user_id
    keys = {"user_id": ada, "device_id": "PHONE", "algorithms": [], "keys": {}, "signatures": {}}
    await phone.call("POST", "keys", "upload", body={"device_keys": keys})
    await stolen.call(
        "PUT", "sendToDevice", "x", "1", body={"messages": {ada: {"PHONE": {"n": 1}}}}
    )
    await back_up(old, tmp_path / "backups")
    await stolen.call("POST", "logout", body={})
    await in_thread(old.stop)

    async def has_no_pusher():
        return not (await phone.call("GET", "pushers"))["pushers"]

    async with restored(old, tmp_path / "backups", tmp_path / "new", by_default=True) as new:
        assert "Passwords that were changed since the backup are back" in new.said_at_restore
        assert await is_softly_refused(stolen)
        assert await is_softly_refused(phone)
        renewal = {"refresh_token": session["refresh_token"]}
        assert await is_softly_refused(phone, "POST", "/refresh", renewal)
        phone.access_token = (await phone.call("POST", "login", body=LOGIN))["access_token"]
        assert [e["content"] for e in (await phone.sync(0))["to_device"]["events"]] == [{"n": 1}]
        found = await phone.call("POST", "keys", "query", body={"device_keys": {ada: []}})
        assert "PHONE" in found["device_keys"][ada]
        await eventually(has_no_pusher)
        await back_up(new, tmp_path / "later")
        assert not tracebacks(new)
    async with restored(old, tmp_path / "later", tmp_path / "with its sessions"):
        assert await is_softly_refused(stolen)
        assert (await phone.call("GET", "account", "whoami"))["device_id"] == "PHONE"


async def test_registration_waits_for_the_operator(start_cairn, tmp_path):
    old = await in_thread(start_cairn, shards=2)
    await back_up(old, tmp_path / "backups")
    await Client(Target.of(old)).register("carol")
    await in_thread(old.stop)

    async def register(name):
        wish = {"username": name, "auth": {"type": "m.login.dummy"}}
        return (await Client(Target.of(new)).request("POST", "/register", wish)).status

    async def is_warned_of():
        return "reopen-registration" in str((await in_thread(new.status))["warnings"])

    async with restored(old, tmp_path / "backups", tmp_path / "new", by_default=True) as new:
        assert await asyncio.gather(register("carol"), register("dora")) == [403, 403]
        assert await is_warned_of()
        await in_thread(new.run, "user", "add", "carol", "--password", PASSWORD)
        await in_thread(new.run, "user", "reopen-registration")
        assert await asyncio.gather(register("carol"), register("dora")) == [400, 200]
        assert not await is_warned_of()
