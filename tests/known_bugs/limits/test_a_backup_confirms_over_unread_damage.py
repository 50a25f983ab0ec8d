"""A file of a continuous backup changes with no sign from the file system, as on a bad disk.

A write to a mapped page gives none while that page is dirty, which the kernel may end at any time.
"""

import mmap
import os

from tests.backup.backup_rig import Follower
from tests.move.moving_rig import in_thread, upload
from tests.move.rollback_rig import member_of
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.web import call


@known_bug("backup-confirms-over-unread-damage", strict=False)
async def test_what_is_confirmed_can_be_restored(start_cairn, tmp_path):
    server, backups = await in_thread(start_cairn, shards=1), tmp_path / "backups"
    await upload(server, alice := await member_of(server), os.urandom(200_000))
    follower = await Follower(server, backups).says()
    blob = max(backups.glob("blobs/*/*/[!.]*"), key=lambda path: path.stat().st_size)
    secret = f"/user/{alice.user_id}/account_data/m.megolm_backup.v1"
    with blob.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        for flipped_bits in 0, not CONTROL:
            mapped[0] ^= flipped_bits
            status, _ = await in_thread(call, server.port, "PUT", secret, {}, alice.access_token)
        follower.kill()
    check = await in_thread(server.run, "restore", "--from", str(backups), "--dry-run", check=False)
    bug_if(status == 200 and check.returncode)
