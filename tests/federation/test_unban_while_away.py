"""A membership that changed while no member of ours was in the room shows once one joins."""

import secrets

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
