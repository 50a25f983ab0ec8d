"""A membership that changed while no member of ours was in the room shows once one joins."""

import json
import secrets

import pytest

from sim.target import Target
from tests.client.readers import SLIDING, Member
from tests.federation.dead_servers import MEMBER, OldRoom
from tests.rigs.waiting import eventually

LISTS = {"all": {"timeline_limit": 1, "required_state": [[MEMBER, "$ME"]]}}


async def test_an_unban_that_comes_with_a_join_reaches_both_syncs(cairn, peers, new_user):
    old, other = await OldRoom.hosted(peers), await new_user(cairn)
    alice = await Member(Target.of(cairn)).register(f"u{secrets.token_hex(5)}")
    await peers.revive(old.gone)
    (await old.join(alice)).ok()

    async def is_told(membership):
        left = (await alice.sync(500)).get("rooms", {}).get("leave", {}).get(old.room.id, {})
        events = [e for part in ("state", "timeline") for e in left.get(part, {}).get("events", [])]
        own = [event for event in events if event.get("state_key") == alice.user_id]
        return own and own[-1]["content"]["membership"] == membership

    await alice.sync(0)
    await peers.link(old.host).send(
        [old.add(old.bob, MEMBER, {"membership": "ban"}, alice.user_id)]
    )
    await eventually(lambda: is_told("ban"))
    unban = old.add(old.bob, MEMBER, {"membership": "leave"}, alice.user_id)
    (await old.join(other)).ok()
    await eventually(lambda: is_told("leave"))
    rooms = (await alice.ask("POST", SLIDING, {"lists": LISTS})).ok()["rooms"]
    assert [event["event_id"] for event in rooms[old.room.id]["required_state"]] == [unban.id]
    alice.close()


@pytest.mark.parametrize("limit", [1, 2, 20])
async def test_it_follows_the_ban_for_a_device_that_has_neither(cairn, peers, new_user, limit):
    old, other = await OldRoom.hosted(peers), await new_user(cairn)
    alice = await Member(Target.of(cairn)).register(f"u{secrets.token_hex(5)}")
    await peers.revive(old.gone)
    (await old.join(alice)).ok()
    wanted = json.dumps({"room": {"include_leave": True, "timeline": {"limit": limit}}})
    token = (await alice.now(wanted))["next_batch"]
    lists = {"all": LISTS["all"] | {"timeline_limit": limit}}
    pos = (await alice.ask("POST", SLIDING, {"lists": lists})).ok()["pos"]

    async def left(since):
        alice.since = since
        return (await alice.now(wanted)).get("rooms", {}).get("leave", {}).get(old.room.id)

    def own(*parts):
        return [
            e["event_id"] for part in parts for e in part if e.get("state_key") == alice.user_id
        ]

    said = old.add(old.bob, "m.room.message", {"body": "Goodbye"}, None)
    ban = old.add(old.bob, MEMBER, {"membership": "ban"}, alice.user_id)
    await peers.link(old.host).send([said, ban])
    await eventually(lambda: left(token))
    after_ban = alice.since
    unban = old.add(old.bob, MEMBER, {"membership": "leave"}, alice.user_id)
    (await old.join(other)).ok()
    await eventually(lambda: left(after_ban))

    for since in token, None:
        room = await left(since)
        timeline = room["timeline"]["events"]
        shown = own(room["state"]["events"], timeline)
        assert shown[-1] == unban.id
        assert len(set(shown)) == len(shown)
        assert len(timeline) <= limit
        assert room["timeline"]["limited"] or limit == 20
        before = {"dir": "b", "from": room["timeline"]["prev_batch"], "limit": 2}
        older = (await alice.read(old.room.id, "messages", **before)).ok()["chunk"]
        order = [event["event_id"] for event in [*older[::-1], *timeline]]
        assert [each for each in order if each in (said.id, ban.id)] == [said.id, ban.id]
    room = (await alice.ask("POST", SLIDING, {"lists": lists}, pos=pos)).ok()["rooms"][old.room.id]
    assert own(room.get("required_state", []), room.get("timeline", []))[-1] == unban.id
    alice.close()
