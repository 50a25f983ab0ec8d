"""An owner registers their lost account again, and it is locked and given back. Their device signs
in again and has no keys on the server. In the control nothing locks the account.
"""

import asyncio
from urllib.parse import quote

from sim.clients import Client
from sim.target import Target
from tests.accounts.members import operator
from tests.backup.backup_rig import back_up, restored
from tests.backup.test_names_that_a_restore_lost import let_in, status_of
from tests.known_bugs.rigs.basics import need
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.move.moving_rig import in_thread
from tests.real_clients.conftest import sign_in  # noqa: F401
from tests.real_clients.people import PASSWORD
from tests.rigs.waiting import eventually


@known_bug("restored-devices")
async def test_locked_device_never_uploads_its_keys(start_cairn, sign_in, tmp_path):  # noqa: F811
    old, peer = await asyncio.gather(*(in_thread(start_cairn, shards=3) for _ in range(2)))
    bob = await Client(Target.of(peer)).register("bob")
    room_id = await bob.create_room(preset="private_chat", room_version="10")
    await back_up(old, tmp_path / "backups")
    await let_in(bob, room_id, await Client(Target.of(old)).register("ada"))
    await in_thread(old.stop)

    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        again = await Client(Target.of(new)).register("ada", PASSWORD)
        dora, user_id = await Client(Target.of(new)).register("dora"), again.user_id
        ada = await sign_in("js", new.client_url, "ada")

        async def keys():
            found = await dora.call("POST", "keys", "query", body={"device_keys": {user_id: []}})
            return found["device_keys"].get(user_id)

        async def has_uploaded():
            wanted = {"one_time_keys": {user_id: {ada.address[1]: "signed_curve25519"}}}
            claimed = await dora.call("POST", "keys", "claim", body=wanted)
            return claimed["one_time_keys"].get(user_id)

        await eventually(keys)
        if not CONTROL:
            await again.request("POST", f"/join/{quote(room_id)}", {})
            need(await status_of(again) == 401, "the lock")
            path = f"/_synapse/admin/v1/reset_password/{quote(user_id)}"
            reset = {"new_password": PASSWORD, "keep_data": True}
            await in_thread(operator(new).ok, "POST", path, reset)
        await ada.sign_in_again()
        await eventually(has_uploaded)  # That request is the one that would have carried them.
        bug_unless(await keys())
