"""A message that crosses our join opens a second gap, which leads to the same old history."""

import pytest

from tests.federation.hosted import found_room, say, set_membership
from tests.federation.scenes import bodies, text
from tests.federation.test_serving_history import compact


async def cross_our_join(cairn, peers, new_user, old_count, parent, cut_to=None):
    """Bob's message cites that one of the old messages. It comes after twenty new ones."""
    peer, alice = await peers.add_server(), await new_user(cairn)
    set_membership(room := found_room(peers, peer), peer, "bob")
    old = [say(room, peer, "admin", f"old {number}") for number in range(old_count)]
    await alice.join(room.id)
    new = [say(room, peer, "admin", f"new {number}") for number in range(20)]
    assert await peers.link(peer).send(new) == {}
    await alice.wait_for_event(room.id, new[-1].id, 40)
    if cut_to:
        await compact(cairn, room.id, cut_to)
    late = say(room, peer, "bob", "late", [old[parent]])
    assert await peers.link(peer).send([late]) == {}
    await alice.wait_for_event(room.id, late.id, 60)
    return alice, room.id


def numbered(word, numbers):
    return [f"{word} {number}" for number in numbers]


async def said(alice, room_id):
    return [
        each for each in await bodies(alice, room_id) if each.startswith(("old", "new", "late"))
    ]


@pytest.mark.parametrize("parent", [-2, 10])
async def test_the_first_walk_has_old_history_before_our_join(cairn, peers, new_user, parent):
    alice, room_id = await cross_our_join(cairn, peers, new_user, 250, parent)
    expected = [*numbered("old", range(250)), *numbered("new", range(20)), "late"]
    assert await said(alice, room_id) == expected


async def test_a_cut_after_one_page_keeps_the_newest(cairn, peers, new_user):
    alice, room_id = await cross_our_join(cairn, peers, new_user, 250, -2)
    await anext(alice.pages(room_id))
    await compact(cairn, room_id, 15)
    assert await said(alice, room_id) == [*numbered("new", range(6, 20)), "late"]


async def test_history_from_before_a_compacted_join_is_not_brought_back(cairn, peers, new_user):
    alice, room_id = await cross_our_join(cairn, peers, new_user, 6, 3, cut_to=4)
    assert await said(alice, room_id) == [*numbered("new", range(16, 20)), "late"]


async def test_a_branch_from_before_a_compacted_join_is_fetched(cairn, peers, new_user):
    peer, alice = await peers.add_server(), await new_user(cairn)
    late = set_membership(room := found_room(peers, peer), peer, "bob")
    for number in range(30):
        say(room, peer, "admin", f"old {number}")
    await alice.join(room.id)
    new = [say(room, peer, "admin", f"new {number}") for number in range(5)]
    assert await peers.link(peer).send(new) == {}
    await alice.wait_for_event(room.id, new[-1].id, 40)
    await compact(cairn, room.id, 1)
    for number in range(5):
        late = say(room, peer, "bob", f"late {number}", [late])
    assert await peers.link(peer).send([late]) == {}
    await alice.wait_for_event(room.id, late.id, 60)
    assert await said(alice, room.id) == ["new 4", *numbered("late", range(5))]


async def test_a_redaction_in_the_state_of_our_join_can_be_paged_to(cairn, peers, new_user):
    peer, alice = await peers.add_server(), await new_user(cairn)
    say(room := found_room(peers, peer), peer, "admin", "old")
    content = {"redacts": say(room, peer, "admin", "old mistake").id}
    redaction = room.add(peer.signer, peer.user("admin"), "m.room.redaction", content, "0")
    say(room, peer, "admin", "new")
    await alice.join(room.id)
    events = [event async for page in alice.pages(room.id) for event in page["chunk"]]
    assert redaction.id in [event["event_id"] for event in events]
    assert text("old mistake") not in [event["content"] for event in events]
