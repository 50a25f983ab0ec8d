"""An earlier release could sign with a stray file, and derive its rotated keys from it."""

import msgspec

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.directory import ROTATIONS_KEY, encode
from cairn.federation.own_keys import Rotation, own_keys
from cairn.protocol.signing import SigningKey, encode_base64
from cairn.storage.log import Change
from tests.backup.backup_rig import back_up, restored
from tests.backup.test_a_key_that_a_restore_lost import published
from tests.move.moving_rig import in_thread
from tests.rigs.waiting import eventually


async def test_its_keys_stay_published_and_a_new_one_takes_over(start_cairn, tmp_path):
    old = await in_thread(start_cairn, shards=2)
    await back_up(old, tmp_path / "backups")
    await in_thread(old.stop)
    stray, rotations = SigningKey.generate(old.server_name), [Rotation("ed25519:b", b"salt", 5)]
    async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
        home = Home(new.data)
        await eventually(lambda: home.read_charter().key_digest)
        access, unknown_then = Access(home), (b"v/compares", b"v/compares\0")
        await access.log.commit(
            [Change(put=[(ROTATIONS_KEY, encode(rotations))], delete=[unknown_then])]
        )
        await access.close()
        await in_thread(new.stop)
        home.key_file.write_text(stray.to_text())
        home.write_charter(msgspec.structs.replace(home.read_charter(), key_digest=""))

        document = await published(await in_thread(new.start))
        used = {o.key.key_id: encode_base64(o.key.public_key) for o in own_keys(stray, rotations)}
        assert {name: old["key"] for name, old in document["old_verify_keys"].items()} == used
        assert not used.keys() & document["verify_keys"].keys()
        assert (await in_thread(new.run, "key", "rotate")).returncode == 0
