"""A message is written and redacted before we join. Nobody has paged back when it is sent to us."""

import asyncio

import pytest

from cairn.rooms.inbox.arrivals import RELAYED
from tests.federation.hosted import before_answering, found_room, say, set_membership
from tests.federation.scenes import bodies


@pytest.mark.parametrize("when", ["after the join", "during the join"])
async def test_a_third_server_cannot_show_it(cairn, peers, new_user, when):
    async def send_it(request):
        if when == "during the join" and "/send_join/" in request.path:
            await peers.link(third).send([old])

    founder, third = await peers.add_server(), await peers.add_server()
    set_membership(room := found_room(peers, founder), third, "bob")
    old = say(room, founder, "admin", "deleted")
    room.add(founder.signer, founder.user("admin"), "m.room.redaction", {"redacts": old.id})
    for server in founder, third:
        before_answering(peers, server, send_it)
    await (alice := await new_user(cairn)).join(room.id)
    if when == "after the join":
        assert await peers.link(third).send([old]) == {old.id: RELAYED}
    # Had it been waiting, this would have been shown only after it.
    child = say(room, third, "bob", "child", [old, *room.tips.values()])
    await peers.link(third).send([child])
    seen = []
    async with asyncio.timeout(90):
        while "child" not in seen:
            news = (await alice.sync(1000)).get("rooms", {}).get("join", {}).get(room.id, {})
            seen += [e["content"].get("body") for e in news.get("timeline", {}).get("events", [])]
    assert "deleted" not in seen


async def test_its_own_server_can_send_one_that_crossed_the_join(cairn, peers, new_user):
    founder = await peers.add_server()
    [fork] = (room := found_room(peers, founder)).tips.values()
    for body in "ab":
        say(room, founder, "admin", body)
    await (alice := await new_user(cairn)).join(room.id)
    assert (
        await peers.link(founder).send([late := say(room, founder, "admin", "late", [fork])]) == {}
    )
    await alice.wait_for_event(room.id, late.id, 60)
    assert await bodies(alice, room.id) == ["a", "b", "late"]
