"""A restricted room's server acknowledges our member's leave and loses it, while another stays.

It names no authoriser, so she cannot come back. In the control the room is public.
"""

import asyncio

from tests.federation.conftest import new_user, peers  # noqa: F401
from tests.federation.test_joining_again import join, leave_unjudged
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict


@known_bug("restricted-rejoin", slow=True)
async def test_lost_leave_bars_a_rejoin(cairn, peers, new_user, monkeypatch):  # noqa: F811
    members = [await new_user(cairn), await new_user(cairn)]
    rule = "public" if CONTROL else "restricted"
    host, room = await leave_unjudged(peers, monkeypatch, members, rule)
    async with asyncio.timeout(120):
        while (reply := await join(members[0], host, room)).status == 429:
            await asyncio.sleep(1)
    if reply.status != 200:
        reply = await join(members[0], host, room)
    verdict(200, (reply.status, reply.body), reply.status == 200)
