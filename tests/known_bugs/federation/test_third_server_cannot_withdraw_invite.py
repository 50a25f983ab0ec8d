"""An invite to a room that we are not in stays, though a moderator on a third server has banned
the invitee, if the inviter's server cannot be asked. In the control the moderator is on that one.
"""

import asyncio

from cairn.accounts.memberships import membership_in
from cairn.federation.inbound.receiving import receive_events
from tests.federation.test_crossed_handshakes import BOB, ROOM, about_ben, invited
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import BEN


def ban(shard):
    invite, server = invited(shard, about_ben("invite", BOB)), "far.test" if CONTROL else "a.test"
    receive_events(shard, 0, server, [about_ben("ban", f"@admin:{server}", invite)])


@known_bug("crossed-invites")
def test_third_server_cannot_withdraw_invite(tmp_path):
    async def run():
        async with LocalCluster(tmp_path, shards=1) as local:
            await local.on_shard(0, ban)
            return await local.on_shard(0, lambda shard: membership_in(shard, BEN, ROOM))

    got = asyncio.run(run()).membership
    verdict("ban", got, got == "ban")
