"""An upload that is in use as an avatar is not deleted, whoever uploaded it."""

import pytest

from cairn.accounts import lifecycle
from cairn.accounts.media import avatars, files, writing
from cairn.accounts.media.expiry import delete_uploads
from cairn.accounts.profiles import set_profile_field
from cairn.accounts.purging import purge
from cairn.accounts.users import Account
from cairn.protocol.canonical import encode_canonical
from cairn.rooms.actions.sending import send_state
from tests.accounts.test_joins_that_overlap_changes import ADA, BOB, Front
from tests.rigs.local import LocalCluster

CLERK = "@clerk:cairn.test"
NAMES = ["profile", "room", "member", "unused"]


@pytest.mark.parametrize("is_from_an_older_version", [False, True])
async def test_avatars_stay_for_as_long_as_they_are_shown(tmp_path, is_from_an_older_version):
    async def survivors():
        await local.on_shard(home, lambda shard: delete_uploads(shard, CLERK, 1 << 62))
        found = {name: await local.call(files.find_file, home, media[name], "") for name in NAMES}
        return [name for name in NAMES if found[name][0]]

    async with LocalCluster(tmp_path, shards=3) as local:
        front, home = Front(local), local.cluster.shard_of(CLERK)
        media = {name: f"cairn.test/{home:02x}{name}" for name in NAMES}
        for name, medium in media.items():
            draft = writing.Draft(name, medium, "", files.File("a/b", None, CLERK))
            await local.call(writing.write_chunk, home, draft, 0, b"a picture", True)
        await local.call(lifecycle.create_account, BOB, Account(0), "Bob", None)
        url = encode_canonical({"url": f"mxc://{media['room']}"})
        await local.call(send_state, room_id := await front.room(), ADA, "m.room.avatar", "", url)
        await front.join(room_id, avatar_url=f"mxc://{media['member']}")
        await local.call(
            set_profile_field, BOB, "avatar_url", f'"mxc://{media["profile"]}"'.encode()
        )
        for index in range(3) if is_from_an_older_version else ():
            await local.on_shard(index, lambda shard: purge(shard, avatars.SHOWN))
            await local.on_shard(index, lambda shard: purge(shard, avatars.HOLDERS))
        assert await survivors() == ["profile", "room", "member"]

        await local.call(send_state, room_id, ADA, "m.room.avatar", "", b"{}")
        await front.join(room_id)
        assert await survivors() == ["profile"]
        await front.join(room_id, avatar_url=None)
        await local.call(lifecycle.deactivate, BOB, True)
        assert await survivors() == []
