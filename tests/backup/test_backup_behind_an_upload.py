"""A continuous backup that is copying an upload lets no change be confirmed that it lacks."""

import os

import pytest

from tests.backup.backup_rig import Follower, restored
from tests.move.moving_rig import in_thread
from tests.rigs.members import Member


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_backup_behind_an_upload(start_cairn, tmp_path, is_restarted):
    old, backups = await in_thread(start_cairn, shards=2), tmp_path / "backups"
    follower = await Follower(old, backups, "--rate", "100kB").says()
    zoe = Member(old, "zoe")
    for _ in range(3):
        zoe.ok("POST", "/_matrix/media/v3/upload", os.urandom(8_000_000))
    if is_restarted:
        follower.kill()
        follower = Follower(old, backups, "--rate", "100kB")
    change = {"new_password": "second-password-2", "auth": zoe.proof}
    status, _ = await in_thread(zoe.ask, "POST", "/account/password", change)
    assert status in (200, 503)
    follower.kill()
    await in_thread(old.stop)
    async with restored(old, backups, tmp_path / "new", by_default=True) as new:
        assert not (status == 200 and zoe.answered("POST", "/login", zoe.proof, at=new)[0] == 200)
