"""With no space for copies, a returning server gets skeletons, and the text from its sender."""

import asyncio

from tests.federation.hosted import peers_of, say
from tests.federation.scenes import COMPACTED
from tests.rigs.members import Member

LONG = "x" * 60_000


async def test_what_a_returning_server_is_given(world):
    home = world.cairn({"shares.outbound": "0.0003"}, shards=1, budget="1GB").start()
    room_id = (alice := Member(home)).room()
    with peers_of(home) as peers:
        third, away = await peers.add_server(), await peers.add_server()
        await (link := peers.link(away)).join(room_id, away.user("bob"))
        room = await peers.link(third).join(room_id, third.user("cy"))
        away.refused.add("send")
        said = [say(room, third, "cy", LONG) for _ in range(20)]
        assert await peers.link(third).send(said) == {}
        await asyncio.to_thread(alice.do, room_id, "invite", Member(home, "dee").id)
        path = f"/rooms/{room_id}/redact/{said[12].id.replace('/', '%2F')}/1"
        await asyncio.to_thread(alice.ok, "PUT", path, {})
        for _ in range(3):
            await asyncio.to_thread(alice.say, room_id)
        await asyncio.to_thread(home.must, "compact", "--room", room_id, "--keep-newest", 0)

        async def bodies(known, latest):
            answer = (await link.get_missing_events(room_id, [known.id], [latest.id], 10)).ok()
            assert COMPACTED in answer
            return [pdu["content"].get("body") for pdu in answer["events"]]

        assert await bodies(said[8], said[14]) == [LONG] * 3 + [None, LONG]
        third.refused.add("event")
        assert await bodies(said[0], said[7]) == [None] * 6
        assert await bodies(said[0], said[14]) == [None], "They would not reach its extremity"
        assert (await link.read("backfill", room_id, v=said[5].id, limit=10)).status == 404
        assert not alice.sees(room_id, said[5].id)
