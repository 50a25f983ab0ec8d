"""One server's poor answer does not end a reader's way back through history."""

import json

import pytest

from sim.wire.client import Response
from tests.federation.hosted import found_room, say, set_membership
from tests.federation.scenes import bodies, text
from tests.federation.test_history_behind_two_gaps import numbered
from tests.federation.test_serving_history import compact
from tests.rigs.waiting import eventually

OLD = numbered("old", range(10))


async def room_with_larger_servers(peers, count):
    """Each has more members than the founder's."""
    founder, larger = await peers.add_server(), [await peers.add_server() for _ in range(count)]
    room = found_room(peers, founder)
    for body in OLD:
        say(room, founder, "admin", body)
    for server in larger:
        for name in ("one", "two"):
            set_membership(room, server, name)
    return room, larger, founder


def edit_history(peers, server, edit):
    async def answer(request):
        reply = await server.answer(request)
        if "/backfill/" not in request.path:
            return reply
        return Response(200, json.dumps({"pdus": edit(reply.json()["pdus"])}).encode())

    peers._listeners[server.name].handler = answer


async def test_a_small_server_is_asked_once_the_largest_have_failed(cairn, peers, new_user):
    room, larger, _ = await room_with_larger_servers(peers, 6)
    for server in larger:
        server.refused = {"backfill"}
    await (alice := await new_user(cairn)).join(room.id)
    assert await bodies(alice, room.id) == OLD


async def test_also_for_the_parent_of_a_new_event(cairn, peers, new_user):
    room, larger, founder = await room_with_larger_servers(peers, 6)
    await (alice := await new_user(cairn)).join(room.id)
    for server in larger:
        server.refused = {"backfill", "get_missing_events", "event", "state", "state_ids"}
    parent = say(room, founder, "admin", "parent")
    await peers.link(larger[0]).send([say(room, larger[0], "one", "child")])
    await alice.wait_for_event(room.id, parent.id, 60)


async def test_another_is_asked_if_one_gives_an_event_and_no_state(cairn, peers, new_user):
    room, [newcomer], _ = await room_with_larger_servers(peers, 1)
    say(room, newcomer, "one", "new")
    newcomer.refused = {"state", "state_ids"}
    edit_history(peers, newcomer, lambda pdus: pdus[:1])
    await (alice := await new_user(cairn)).join(room.id)
    assert await bodies(alice, room.id) == [*OLD, "new"]


@pytest.mark.parametrize("is_away", [False, True])
async def test_the_sender_is_asked_for_what_a_third_server_has_emptied(
    cairn, peers, new_user, is_away
):
    def empty(pdus):
        return [pdu | {"content": {}} if "body" in pdu["content"] else pdu for pdu in pdus]

    async def is_whole():
        return await bodies(alice, room.id) == OLD

    room, [newcomer], founder = await room_with_larger_servers(peers, 1)
    edit_history(peers, newcomer, empty)
    await (alice := await new_user(cairn)).join(room.id)
    if is_away:
        founder.refused = {"event"}
        assert not await is_whole()
        founder.refused = set()
        await eventually(is_whole, 90)
    assert await bodies(alice, room.id) == OLD


@pytest.mark.parametrize("count", [1, 120])
async def test_history_goes_on_behind_events_with_a_wrong_signature(cairn, peers, new_user, count):
    def spoil(pdus):
        for pdu in pdus:
            if pdu["content"] == text("unproven"):
                pdu["signatures"][other.name] = dict.fromkeys(
                    pdu["signatures"][other.name], "A" * 86
                )
        return pdus

    room, [other], founder = await room_with_larger_servers(peers, 1)
    for server in (other, founder):
        edit_history(peers, server, spoil)
    for _ in range(count):
        say(room, other, "one", "unproven")
    say(room, other, "one", "new")
    await (alice := await new_user(cairn)).join(room.id)
    assert await bodies(alice, room.id) == [*OLD, "new"]


async def test_history_that_only_a_late_gap_gave_is_not_kept_as_the_newest(cairn, peers, new_user):
    peer, alice = await peers.add_server(), await new_user(cairn)
    set_membership(room := found_room(peers, peer), peer, "bob")
    old = [say(room, peer, "admin", body) for body in OLD]
    edit_history(peers, peer, lambda pdus: [] if pdus[0]["content"] == text(OLD[-1]) else pdus)
    await alice.join(room.id)
    new = [say(room, peer, "admin", body) for body in numbered("new", range(5))]
    await peers.link(peer).send([*new, late := say(room, peer, "bob", "late", [old[-2]])])
    await alice.wait_for_event(room.id, late.id, 60)
    assert OLD[0] in await bodies(alice, room.id)
    await compact(cairn, room.id, 4)
    assert (await bodies(alice, room.id))[:3] == numbered("new", range(2, 5))


@pytest.mark.parametrize("count", [10, 250])
async def test_such_history_is_shown_before_our_join(cairn, peers, new_user, count):
    peer, alice = await peers.add_server(), await new_user(cairn)
    set_membership(room := found_room(peers, peer), peer, "bob")
    old = [say(room, peer, "admin", body) for body in numbered("old", range(count))]
    say(room, peer, "admin", "withheld")
    edit_history(peers, peer, lambda pdus: [] if pdus[0]["content"] == text("withheld") else pdus)
    await alice.join(room.id)
    sent = [say(room, peer, "admin", "new"), say(room, peer, "bob", "late", [old[-1]])]
    await peers.link(peer).send(sent)
    await alice.wait_for_event(room.id, sent[-1].id, 60)
    shown = [each for each in await bodies(alice, room.id) if not each.startswith("Some")]
    assert shown == [*numbered("old", range(count)), "new", "late"]
