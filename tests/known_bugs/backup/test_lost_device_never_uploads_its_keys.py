"""A device that is newer than the backup signs in again after its soft logout, and has no keys on
the server: matrix-js-sdk uploads them only once. In the control the backup has the device.
"""

from sim.clients import Client
from sim.target import Target
from tests.backup.backup_rig import back_up, restored
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.move.moving_rig import in_thread
from tests.real_clients.conftest import sign_in  # noqa: F401
from tests.real_clients.people import register
from tests.rigs.waiting import eventually


@known_bug("restored-devices")
async def test_lost_device_never_uploads_its_keys(start_cairn, sign_in, tmp_path):  # noqa: F811
    old = await in_thread(start_cairn, shards=3)
    user_id, bob = await register(old, "ada"), await Client(Target.of(old)).register("bob")

    async def keys():
        found = await bob.call("POST", "keys", "query", body={"device_keys": {user_id: []}})
        return found["device_keys"].get(user_id)

    if not CONTROL:
        await back_up(old, tmp_path / "backups")
    ada = await sign_in("js", old.client_url, "ada")
    await eventually(keys)
    if CONTROL:
        await back_up(old, tmp_path / "backups")
    await in_thread(old.stop)
    bob.close()
    async with restored(old, tmp_path / "backups", tmp_path / "new"):
        await ada.sign_in_again()
        wanted = {"one_time_keys": {user_id: {ada.address[1]: "signed_curve25519"}}}

        async def has_uploaded():
            return (await bob.call("POST", "keys", "claim", body=wanted))["one_time_keys"].get(
                user_id
            )

        await eventually(has_uploaded)  # That request is the one that would have carried them.
        bug_unless(await keys())
