"""Whoever registers a lost account's name before any room has shown it gets none of its rooms."""

import asyncio
from urllib.parse import quote

import pytest

from sim.clients import Client
from sim.target import Target
from tests.accounts.members import Key, operator
from tests.backup.backup_rig import back_up, restored, say
from tests.move.moving_rig import in_thread, tracebacks
from tests.real_clients.people import PASSWORD
from tests.rigs.waiting import eventually


async def let_in(host, room_id, guest):
    async def is_invited():
        guest.since = None
        return room_id in (await guest.sync(0)).get("rooms", {}).get("invite", {})

    await host.invite(room_id, guest.user_id)
    await eventually(is_invited)
    await guest.join(room_id)


async def status_of(member):
    return (await member.request("GET", "/account/whoami")).status


@pytest.mark.parametrize("way", ["catching up", "joining"])
async def test_the_account_is_locked_when_a_room_shows_the_name(start_cairn, tmp_path, way):
    old, peer = await asyncio.gather(*(in_thread(start_cairn, shards=3) for _ in range(2)))
    ada, bob = [await Client(Target.of(s)).register(n) for s, n in ((old, "ada"), (peer, "bob"))]
    room_id = await bob.create_room(preset="private_chat", room_version="10")
    if way == "catching up":
        await let_in(bob, room_id, ada)
    await back_up(old, tmp_path / "backups")
    carol = await Client(Target.of(old)).register("carol")
    await let_in(bob, room_id, carol)
    if way == "catching up":
        # The peer now refuses to say in her name what the room has missed.
        await ada.call("POST", "rooms", room_id, "leave", body={})
    await bob.wait_for_event(room_id, await say(carol, room_id, "lost"))
    await in_thread(old.stop)

    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        stranger = await Client(Target.of(new)).register("carol", PASSWORD)
        dora = await Client(Target.of(new)).register("dora")
        data = ("user", carol.user_id, "account_data", "m.ignored_user_list")
        name = ("profile", carol.user_id, "displayname")
        backup = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {}}
        await stranger.call("PUT", *data, body={"ignored_users": {dora.user_id: {}}})
        await stranger.call("PUT", *name, body={"displayname": "Mallory"})
        await stranger.call("POST", "room_keys", "version", body=backup)
        if way == "catching up":
            secret = await say(bob, room_id, "for Carol alone")

            async def is_signed_out():
                return await status_of(stranger) == 401

            await eventually(is_signed_out)
        else:
            master = {"master_key": Key(carol.user_id).published("master")}
            await stranger.call("POST", "keys", "device_signing", "upload", body=master)
            await stranger.request("POST", f"/join/{quote(room_id)}", {})
            assert await status_of(stranger) == 401
            secret = await say(bob, room_id, "for Carol alone")
        # It may be the owner's device, which would discard its room keys at a hard logout.
        assert (await stranger.request("GET", "/account/whoami")).json()["soft_logout"] is True
        login = {"type": "m.login.password", "user": "carol", "password": PASSWORD}
        refusal = await Client(Target.of(new)).request("POST", "/login", login)
        assert (refusal.status, "ask an admin" in refusal.json()["error"]) == (403, True)

        path = f"/_synapse/admin/v1/reset_password/{quote(carol.user_id)}"
        was_stranger = way == "joining"
        reset = {"new_password": "the owner's own"}
        admin, details = operator(new), f"/_synapse/admin/v2/users/{quote(carol.user_id)}"
        for call in (
            ("PUT", details, {"password": "the owner's own"}),
            ("PUT", details, {"locked": False}),
            ("POST", path, reset),
            ("POST", path, reset | {"logout_devices": False}),
        ):
            assert await in_thread(admin.refusal, *call) == (400, "M_INVALID_PARAM")
        # Tools send back what they have read.
        assert (await in_thread(admin.ok, "PUT", details, {"locked": True}))["locked"] is True
        await in_thread(admin.ok, "POST", path, reset | {"keep_data": not was_stranger})
        assert (await in_thread(admin.ok, "GET", details))["locked"] is False
        owner = await Client(Target.of(new)).login("carol", "the owner's own")
        await owner.wait_for_event(room_id, secret)
        keys = await owner.call("POST", "keys", "query", body={"device_keys": {carol.user_id: []}})
        assert not keys.get("master_keys")
        for stored in ("/".join(map(quote, data)), "room_keys/version"):
            assert (await owner.request("GET", f"/{stored}")).status == (
                404 if was_stranger else 200
            )
        shown = (await owner.call("GET", *name))["displayname"]
        assert shown == ("carol" if was_stranger else "Mallory")
        await let_in(bob, room_id, dora)
        assert [await status_of(owner), await status_of(dora)] == [200, 200]
        assert not tracebacks(new)


async def test_an_invite_that_we_countersigned_shows_the_name_too(start_cairn, tmp_path):
    old, peer = await asyncio.gather(*(in_thread(start_cairn, shards=3) for _ in range(2)))
    ada, bob = [await Client(Target.of(s)).register(n) for s, n in ((old, "ada"), (peer, "bob"))]
    room_id = await bob.create_room(preset="private_chat", room_version="10")
    await back_up(old, tmp_path / "backups")
    for member in (ada, *[await Client(Target.of(old)).register(n) for n in ("carol", "erin")]):
        await bob.invite(room_id, member.user_id)
    await in_thread(old.stop)

    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        stranger, dora = [await Client(Target.of(new)).register(n) for n in ("carol", "dora")]
        await bob.invite(room_id, dora.user_id)
        await stranger.request("POST", f"/join/{quote(room_id)}", {})
        assert await status_of(stranger) == 401
        taken = await Client(Target.of(new)).request("GET", "/register/available?username=erin")
        assert taken.status == 400
        ada.close()
        assert [await status_of(ada), await status_of(dora)] == [200, 200]
        assert not tracebacks(new)
