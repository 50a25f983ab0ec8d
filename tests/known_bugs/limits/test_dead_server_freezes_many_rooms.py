"""Thirty rooms share a dead server, and a third server sends twice the budget in messages of 20 kB.
In the control, that server stays up.
"""

import asyncio
import secrets

from tests.federation.hosted import peers_of, say
from tests.rigs.basics import q
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.members import Member, text


@known_bug("dead-server-freezes-many-rooms", strict=False, slow=True)
async def test_no_room_is_frozen(world):
    settings = {"federation.patience": "1s", "history.min_age": "0s", "limits.rate": "false"}
    home = world.cairn(settings, budget="30MB", shards=1).start()
    quiet, *others, member = [Member(home, f"u{number}") for number in range(5)]
    old = quiet.room()
    for other in others:
        other.join(old)
    with peers_of(home) as peers:
        third, dead, rooms = await peers.add_server(), await peers.add_server(), []
        link = peers.link(third)
        for room_id in [member.room() for _ in range(30)]:
            await peers.link(dead).join(room_id, dead.user("bob"))
            rooms.append(await link.join(room_id, third.user("cy")))
        for _ in range(120):
            await asyncio.to_thread(quiet.say, old, secrets.token_urlsafe(37_500))
        if not CONTROL:
            peers.kill(dead)
        for room in rooms:
            await asyncio.to_thread(member.say, room.id)
        for _ in range(25):
            for room in rooms:
                events = [say(room, third, "cy", secrets.token_urlsafe(15_000)) for _ in range(4)]
                bug_if([each for each in (await link.send(events)).values() if "frozen" in each])
                await asyncio.sleep(0.13)
        for room in rooms:
            path = f"/rooms/{q(room.id)}/send/m.room.message/last"
            _, reply = await asyncio.to_thread(member.ask, "PUT", path, text("hello"))
            bug_if("frozen" in str(reply))
