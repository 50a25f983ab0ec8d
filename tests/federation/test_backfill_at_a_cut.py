"""When no history remains, each kind of server gets the answer that it can use."""

import pytest

from tests.federation.scenes import COMPACTED, text


@pytest.mark.parametrize(("software", "status"), [("Dendrite", 200), ("Conduit", 404)])
async def test_a_page_with_no_events(cairn, peers, new_user, software, status):
    alice, peer = await new_user(cairn), await peers.add_server()
    peer.software, room_id = software, await alice.create_room()
    first, *_ = [await alice.send(room_id, text(body)) for body in "abcdef"]
    cairn.run("compact", "--room", room_id, "--keep-newest", "0")
    await (link := peers.link(peer)).join(room_id, peer.user("bob"))
    for _ in range(2):
        answer = await link.read("backfill", room_id, v=first, limit=10)
        assert (answer.status, answer.json().get("pdus", [])) == (status, [])
        assert COMPACTED in answer.json()
