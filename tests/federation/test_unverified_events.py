"""While nobody supplies a key the room fails safe and goes on, and it mends when the key comes."""

import asyncio

import orjson
import pytest

from cairn.federation.receive.front.gap_filler import KEY_GRACE_S
from cairn.federation.verify.shard.late_state import Point
from cairn.federation.verify.shard.left_out_store import (
    LEFT_OUT,
    LeftOut,
    give_up,
    keep,
    settle_left_out,
)
from cairn.rooms.write.parking import MAX_TIPS
from sim.matrix.signing import Signer
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.dead_servers import (
    MEGOLM,
    MEMBER,
    OldRoom,
    status_when,
    verify,
    warning_about,
)
from tests.federation.scenes import bodies, crash, text
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room

VISIBILITY = "m.room.history_visibility"


@pytest.fixture
async def alice(cairn, new_user):
    return await new_user(cairn)


def assert_names_the_remedy(reply, old):
    assert reply.status == 403
    assert old.gone.name in reply.json()["error"] and "federation.notaries" in reply.json()["error"]


async def assert_serves_the_state_before(old, event_id):
    reply = await old.peers.link(old.host).read("state_ids", old.room.id, event_id=event_id)
    state = old.room.state_before(event_id).values()
    assert sorted(reply.ok()["pdu_ids"]) == sorted(event.id for event in state)
    assert {event.id for event in old.room.auth_chain(state)} == set(reply.ok()["auth_chain_ids"])


async def test_a_join_fails_safe_through_a_crash_and_mends_with_the_key(
    start_cairn, authority, new_user
):
    cairn = start_cairn()
    alice, troll = await new_user(cairn), await new_user(cairn)
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        old = await OldRoom.hosted(peers)
        old.add(old.mod, "m.room.encryption", MEGOLM, "")
        old.ban(troll.user_id)
        old.ban(remote_troll := old.host.user("troll"))
        old.add(old.bob, "m.room.power_levels", {"users": {old.bob: 100}}, "")
        (await old.join(alice)).ok()
        crash(cairn)
        assert_names_the_remedy(await old.try_to_send(alice), old)
        assert (await old.try_to_send(alice, "m.room.encrypted")).status == 200
        assert_names_the_remedy(await old.join(troll), old)
        path = f"/v1/make_join/{old.room.id}/{remote_troll}?ver=11"
        assert (await peers.link(old.host).request("GET", path)).status == 403
        warning = await warning_about(cairn, old.room.id)
        assert all(word in warning for word in (old.gone.name, "notaries", "encryption", "bans"))
        shown = (await asyncio.to_thread(cairn.run, "status")).stdout
        assert "healthy" not in shown and "complete" not in shown
        assert (await asyncio.to_thread(cairn.status))["unverified_room_ids"] == [old.room.id]

        await peers.revive(old.gone)
        await old.has_the_state(alice)
        await assert_serves_the_state_before(old, old.room.state[MEMBER, alice.user_id].id)
        assert "banned" in (await old.join(troll)).json()["error"].lower()
        await status_when(cairn, lambda status: status["healthy"] and not status["warnings"])
        await verify(cairn, old.room.id)


@pytest.mark.parametrize("key_comes", ["from its owner", "with its events"])
async def test_what_a_crossed_gap_left_out_takes_its_place_later(cairn, peers, alice, key_comes):
    old = await OldRoom.of_ours(peers, alice)
    new = old.gone.user("new")
    missed = [
        old.ban(old.host.user("troll")),
        old.add(old.mod, VISIBILITY, {"history_visibility": "joined"}, ""),
        old.enter(new),
    ]
    between = await old.bob_is_heard(alice)
    assert old.gone.name in await warning_about(cairn, old.room.id)
    # By now the moderator could do none of it, but could at the time.
    demotion = {"users": {alice.user_id: 100}}
    demoted = await alice.set_state(old.room.id, "m.room.power_levels", demotion)
    await eventually(lambda: demoted in old.room.events)
    await peers.revive(old.gone)
    if key_comes == "with its events":
        await peers.link(old.gone).send([*missed, old.say(new, "at once")])
    await old.has_the_state(alice)
    await old.push(said := old.say(new, "can you hear me?"))
    await alice.wait_for_event(old.room.id, said.id)
    assert ("at once" in await bodies(alice, old.room.id)) == (key_comes == "with its events")
    for event_id in (between.id, demoted):
        await assert_serves_the_state_before(old, event_id)
    await verify(cairn, old.room.id)


@pytest.mark.parametrize("left_out_of", ["a join", "a gap"])
async def test_a_fork_from_before_the_key_came_does_not_undo_what_it_restored(
    cairn, peers, alice, left_out_of
):
    """The moderator has lost power by then, so the ban would fail if it were contested."""
    if left_out_of == "a join":
        old = await OldRoom.hosted(peers)
        old.ban(old.host.user("troll"))
        old.add(old.bob, "m.room.power_levels", {"users": {old.bob: 100}}, "")
        (await old.join(alice)).ok()
    else:
        old = await OldRoom.of_ours(peers, alice)
        old.ban(old.host.user("troll"))
        await old.bob_is_heard(alice)
        demotion = {"users": {alice.user_id: 100}}
        demoted = await alice.set_state(old.room.id, "m.room.power_levels", demotion)
        await eventually(lambda: demoted in old.room.events)
    between = [await old.bob_is_heard(alice, body) for body in ("one", "two")]
    await peers.revive(old.gone)
    await old.has_the_state(alice)
    state = await alice.state(old.room.id)
    for parent in between:
        await old.bob_is_heard(alice, "on the tip")
        fork = old.room.build(old.host.signer, old.bob, "m.room.message", text(1), parents=[parent])
        await old.push(fork)
        await alice.wait_for_event(old.room.id, fork.id)
        assert await alice.state(old.room.id) == state
        await assert_serves_the_state_before(old, fork.id)
    await verify(cairn, old.room.id)


async def test_nor_do_parked_extremities_keep_it_out(cairn, peers, alice):
    old = await OldRoom.of_ours(peers, alice)
    ban = old.ban(old.host.user("troll"))
    await old.bob_is_heard(alice)
    # Alice may then send nothing, so she merges no extremities.
    levels = {"users": {old.bob: 50}, "events_default": 50}
    demoted = await alice.set_state(old.room.id, "m.room.power_levels", levels)
    parents = [await eventually(lambda: old.room.events.get(demoted))]
    forks = [
        old.room.build(old.host.signer, old.bob, "m.room.message", text(n), parents=parents)
        for n in range(MAX_TIPS + 6)
    ]
    assert await peers.link(old.host).send_all(forks) == {}
    await peers.revive(old.gone)
    await old.has_the_state(alice)
    assert ban.id in (await alice.state(old.room.id)).values()


@pytest.mark.parametrize("comes", ["pushed", "in a gap's state"])
async def test_after_our_join_an_unverified_restriction_waits_for_its_key(
    cairn, peers, alice, new_user, comes
):
    """Any member could have made it up."""
    old, carol = await OldRoom.of_ours(peers, alice), await new_user(cairn)
    await carol.join(old.room.id)
    await eventually(lambda: (MEMBER, carol.user_id) in old.room.state)
    restrictions = [old.add(old.mod, "m.room.encryption", MEGOLM, ""), old.ban(carol.user_id)]
    if comes == "pushed":
        await old.push(*restrictions)
    await old.bob_is_heard(alice)
    assert "fails safe" not in await warning_about(cairn, old.room.id)
    assert (await old.try_to_send(carol)).status == 200
    await peers.revive(old.gone)

    async def has_both():
        return {each.id for each in restrictions} <= set((await alice.state(old.room.id)).values())

    await eventually(has_both)


async def test_unverified_power_levels_forbid_but_grant_nothing(peers, alice, monkeypatch):
    """The join must cite earlier ones, or it would rest on them and get a 502."""
    old = await OldRoom.hosted(peers)
    before = old.room.state["m.room.power_levels", ""]
    muting = before.pdu["content"] | {"events_default": 10, "events": {"m.room.topic": 0}}
    unverified, offer_join = old.add(old.mod, "m.room.power_levels", muting, ""), hosting.offer_join

    def citing_the_earlier(room, user):
        cited = (offer := offer_join(room, user))["event"]["auth_events"]
        cited[cited.index(unverified.id)] = before.id
        return offer

    monkeypatch.setattr(hosting, "offer_join", citing_the_earlier)
    (await old.join(alice)).ok()
    assert_names_the_remedy(await old.try_to_send(alice), old)
    path = f"/rooms/{old.room.id}/state/m.room.topic/"
    assert (await alice.request("PUT", path, {"topic": "mine"})).status == 403
    await peers.revive(old.gone)
    await old.has_the_state(alice)
    assert (await alice.request("PUT", path, {"topic": "mine"})).status == 200


async def troll_under_an_unverified_ban(cairn, peers, alice):
    """A private room. The ban was in the state at our join, and the troll has got in beside it."""
    old = await OldRoom.hosted(peers)
    old.enter(troll := old.host.user("troll"))
    content = {"membership": "join"}
    auth = old.room.auth_events(troll, MEMBER, content, troll)
    old.ban(troll)
    (await old.join(alice)).ok()
    await asyncio.to_thread(cairn.run, "key", "give-up", old.room.id)
    again = old.room.build(old.host.signer, troll, MEMBER, content, state_key=troll, auth=auth)
    old.room.publish(again)
    await old.push(again, old.add(old.bob, "m.room.join_rules", {"join_rule": "invite"}, ""))
    await old.push(old.say(troll, "heard"))
    await asyncio.to_thread(cairn.run, "key", "retry", old.room.id)

    async def fails_safe():
        return "bans" in await warning_about(cairn, old.room.id)

    await eventually(fails_safe)
    assert (await alice.state(old.room.id))[MEMBER, troll] == again.id
    return old, troll


async def test_a_private_room_is_silent_until_a_moderator_repeats_the_ban(cairn, peers, alice):
    old, troll = await troll_under_an_unverified_ban(cairn, peers, alice)
    assert_names_the_remedy(await old.try_to_send(alice), old)
    await old.push(old.add(old.bob, MEMBER, {"membership": "ban"}, troll))
    assert (await old.try_to_send(alice)).status == 200


async def test_an_unverified_ban_hides_what_the_current_state_allows(cairn, peers, alice):
    old, troll = await troll_under_an_unverified_ban(cairn, peers, alice)
    await old.push(old.say(troll, "spam"))
    await old.bob_is_heard(alice)
    assert await bodies(alice, old.room.id) == ["heard", "life goes on"]


async def test_an_unverified_ban_silences_and_removes_its_target(cairn, peers, alice, new_user):
    """The bans were in the state at our join, and are noticed only once our member is in."""
    old, carol = await OldRoom.hosted(peers), await new_user(cairn)
    before = [old.enter(troll := old.host.user("troll"))]
    spam = old.room.build(old.host.signer, troll, "m.room.message", text("spam"), parents=before)
    bans = {old.ban(troll).id, old.ban(carol.user_id).id}
    (await old.join(alice)).ok()
    await asyncio.to_thread(cairn.run, "key", "give-up", old.room.id)
    old.host.refused = {"send"}  # A real server would reject the join.
    (await old.join(carol)).ok()
    await asyncio.to_thread(cairn.run, "key", "retry", old.room.id)

    async def is_out():
        return not (await carol.call("GET", "joined_rooms"))["joined_rooms"]

    await eventually(is_out)
    await old.push(spam)
    later = await old.bob_is_heard(alice)
    assert await bodies(alice, old.room.id) == ["life goes on"]
    assert (await carol.request("GET", f"/rooms/{old.room.id}/event/{later.id}")).status == 404
    assert_names_the_remedy(await old.join(carol), old)
    await peers.revive(old.gone)

    async def has_both():
        return bans <= set((await alice.state(old.room.id)).values())

    await eventually(has_both)


async def test_a_parent_with_a_slow_key_is_read_in_its_place(peers, alice):
    """The room goes on without it, behind a gap."""
    old = await OldRoom.of_ours(peers, alice)
    old.gone.delay_seconds = KEY_GRACE_S + 1
    await peers.revive(old.gone)
    old.add(old.mod, "m.room.topic", {"topic": "slow"}, ""), old.say(old.mod, "slow")
    await old.bob_is_heard(alice)
    await old.has_the_state(alice)

    async def is_filled():
        return await bodies(alice, old.room.id) == ["slow", "life goes on"]

    await eventually(is_filled)


async def test_an_unverified_acl_shuts_servers_out(cairn, peers, alice):
    old = await OldRoom.hosted(peers)
    old.add(old.mod, "m.room.server_acl", {"allow": [], "deny": ["*"]}, "")
    (await old.join(alice)).ok()
    said = old.say(old.bob, "shut out")
    assert "server ACL" in await warning_about(cairn, old.room.id)
    assert "ACL" in (await peers.link(old.host).send([said]))[said.id]


async def test_a_precaution_ends_when_a_moderator_repeats_the_event(peers, alice):
    old = await OldRoom.hosted(peers)
    old.add(old.mod, "m.room.encryption", MEGOLM, "")
    (await old.join(alice)).ok()
    assert_names_the_remedy(await old.try_to_send(alice), old)
    await old.push(old.add(old.bob, "m.room.encryption", MEGOLM, ""))
    assert (await old.try_to_send(alice)).status == 200


async def test_it_also_ends_when_the_supposed_signer_disowns_the_event(peers, alice):
    old = await OldRoom.hosted(peers)
    with old.forging():
        old.add(old.mod, "m.room.encryption", MEGOLM, "")
    (await old.join(alice)).ok()
    assert_names_the_remedy(await old.try_to_send(alice), old)
    await peers.revive(old.gone)

    async def may_send():
        return (await old.try_to_send(alice)).status == 200

    await eventually(may_send)
    assert ("m.room.encryption", "") not in await alice.state(old.room.id)


async def test_what_is_said_under_an_unverified_visibility_stays_hidden(
    cairn, peers, alice, new_user
):
    old, early, late = await OldRoom.hosted(peers), await new_user(cairn), await new_user(cairn)
    old.add(old.bob, VISIBILITY, {"history_visibility": "shared"}, "")
    old.say(old.bob, "shared")
    old.add(old.mod, VISIBILITY, {"history_visibility": "joined"}, "")
    (await old.join(alice)).ok()
    await old.bob_is_heard(alice)
    await alice.send(old.room.id, text("secret"))
    await early.join(old.room.id)
    assert await bodies(early, old.room.id) == ["shared"]
    await peers.revive(old.gone)
    await old.has_the_state(alice)
    await late.join(old.room.id)
    assert await bodies(late, old.room.id) == ["shared"]
    await verify(cairn, old.room.id)


async def test_the_operator_can_give_a_key_up(cairn, peers, alice):
    old = await OldRoom.hosted(peers)
    old.add(old.mod, "m.room.encryption", MEGOLM, "")
    (await old.join(alice)).ok()
    assert (await old.try_to_send(alice)).status == 403
    done = await asyncio.to_thread(cairn.run, "key", "give-up", old.room.id)
    assert done.stdout.strip().endswith(": 2")
    assert (await old.try_to_send(alice)).status == 200


@pytest.mark.parametrize(
    ("is_given_up", "comes"),
    [(False, "by scrollback"), (True, "by scrollback"), (True, "in a transaction")],
)
async def test_a_sender_whose_join_was_left_out_is_heard_once_the_key_comes(
    cairn, peers, alice, is_given_up, comes
):
    async def is_shown():
        return "at last" in await bodies(alice, old.room.id)

    old = await OldRoom.hosted(peers)
    (await old.join(alice)).ok()
    if is_given_up:
        await asyncio.to_thread(cairn.run, "key", "give-up", old.room.id)
    said = old.say(old.mod, "at last")
    if comes == "by scrollback":
        await old.bob_is_heard(alice)
    await peers.revive(old.gone)
    if comes == "in a transaction":
        await old.push(said)
    await eventually(is_shown, 90)
    await verify(cairn, old.room.id)


async def test_a_ban_that_was_given_up_holds_once_scrollback_has_verified_it(cairn, peers, alice):
    async def holds():
        await alice.history(old.room.id)
        return ban.id in (await alice.state(old.room.id)).values()

    old = await OldRoom.hosted(peers)
    ban = old.ban(old.host.user("troll"))
    (await old.join(alice)).ok()
    await asyncio.to_thread(cairn.run, "key", "give-up", old.room.id)
    await peers.revive(old.gone)
    await eventually(holds, 90)


async def test_a_search_that_outlasts_giving_up_still_gives_the_event_its_place(tmp_path):
    def settle_late(shard):
        topic = Branch(room := new_room(shard)).event(ADA, "m.room.topic", {}, "")
        with room.writing():
            keep(room, LeftOut(topic.event_id, as_signed(topic), "", "a.test", True, True, Point()))
            give_up(room)
        settle_left_out(shard, room.room_id, [topic], [])
        return room.state_event(topic.key) is not None

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, settle_late)


def as_signed(event):
    return orjson.dumps(event.pdu() | {"signatures": {"cairn.test": {"ed25519:a": "A" * 86}}})


async def test_what_came_with_our_join_still_counts_as_such_after_it_was_given_up(tmp_path):
    def leave_out_twice(shard):
        topic = Branch(room := new_room(shard)).event(ADA, "m.room.topic", {}, "")
        json = as_signed(topic)
        with room.writing():
            for source, is_from_join in ("join.test", True), ("gap.test", False):
                give_up(room)
                keep(room, LeftOut(topic.event_id, json, "", source, is_from_join, is_from_join))
        row = LEFT_OUT.get(shard, room.room_id, topic.event_id)
        return row.source, row.is_from_join

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, leave_out_twice) == ("join.test", True)


@pytest.mark.parametrize("lost_at", ["a join", "a gap"])
async def test_state_that_was_lost_with_no_trace_is_found_again(
    cairn, peers, alice, new_user, lost_at
):
    """As in rooms from format 3, where the banned member may even have come back."""
    troll = await new_user(cairn)
    old = await (OldRoom.hosted(peers) if lost_at == "a join" else OldRoom.of_ours(peers, alice))
    lost = [old.add(old.mod, "m.room.encryption", MEGOLM, ""), old.ban(troll.user_id)]
    if lost_at == "a join":
        old.add(old.bob, "m.room.power_levels", {"users": {old.bob: 100}}, "")
        (await old.join(alice)).ok()
    await old.bob_is_heard(alice)
    await asyncio.to_thread(cairn.run, "key", "give-up", old.room.id)
    old.host.refused = old.gone.refused = {"send"}  # A real server would reject the join.
    (await old.join(troll)).ok()
    if lost_at == "a join":
        old.host.known_keys.append(old.gone.signer)
    else:
        await peers.revive(old.gone)
    await old.bob_is_heard(alice)
    await asyncio.to_thread(cairn.run, "key", "retry", old.room.id)

    async def has_them():
        return {event.id for event in lost} <= set((await alice.state(old.room.id)).values())

    await eventually(has_them)
    await verify(cairn, old.room.id)


@pytest.mark.parametrize("keyless", ["refuses", "hangs"])
async def test_a_healthy_servers_events_pass_each_keyless_one(peers, alice, keyless):
    old = await OldRoom.of_ours(peers, alice)
    if keyless == "hangs":
        old.gone.delay_seconds = 3600
        await peers.revive(old.gone)
    for number in range(2):
        old.say(old.mod, "unheard")
        await old.bob_is_heard(alice, number)
    assert await bodies(alice, old.room.id) == ["0", "1"]


async def test_they_also_pass_a_member_whose_join_has_a_lost_key(peers, alice):
    """Its new events verify, and wait for an auth event that never will."""
    old = await OldRoom.hosted(peers)
    old.gone.signer = peers.link(old.gone).signer = Signer(old.gone.name, seed=1)
    await peers.revive(old.gone)
    (await old.join(alice)).ok()
    for number in range(3):
        assert await peers.link(old.gone).send([old.say(old.mod, "unheard")]) == {}
        await old.bob_is_heard(alice, number)


@pytest.mark.parametrize("between", ["a message", "a join", "a long run"])
async def test_scrollback_goes_past_events_that_cannot_be_verified(peers, alice, between):
    old = await OldRoom.hosted(peers)
    for number in range(20):
        old.say(old.bob, number)
    if between == "a join":
        old.enter(old.gone.user("new"))
    for _ in range({"a message": 1, "a join": 0, "a long run": 250}[between]):
        old.say(old.mod, "unheard")
    for number in range(20, 40):
        old.say(old.bob, number)
    (await old.join(alice)).ok()
    assert await bodies(alice, old.room.id) == [str(number) for number in range(40)]
    if between == "a message":
        await peers.revive(old.gone)

        async def is_filled():
            return (await bodies(alice, old.room.id))[19:22] == ["19", "unheard", "20"]

        await eventually(is_filled)


async def test_a_backfill_that_fails_is_not_repeated_for_each_reader(peers, alice):
    old = await OldRoom.hosted(peers)
    old.say(old.bob, "before")
    old.host.refused = {"backfill"}
    (await old.join(alice)).ok()
    for _ in range(30):
        await alice.history(old.room.id)
    assert peers.commons.requests["backfill"] < 10
    old.host.refused = set()
    await eventually(lambda: bodies(alice, old.room.id))


@pytest.mark.parametrize("speaks", ["from the newest event", "from where it left", "in between"])
async def test_a_member_left_out_of_a_join_may_build_on_any_point_after_its_own_join(
    cairn, peers, alice, speaks
):
    old = await OldRoom.hosted(peers)
    early = old.say(old.bob, "before carol")
    joined = old.enter(carol := old.gone.user("carol"))
    (await old.join(alice)).ok()
    older, newer = [await old.bob_is_heard(alice, body) for body in ("older", "newer")]
    assert joined.state_key not in await alice.state(old.room.id)
    await alice.history(old.room.id)
    await peers.revive(old.gone)
    parent = {"from the newest event": newer, "from where it left": joined, "in between": older}

    def says(body, parent):
        return old.room.build(
            old.gone.signer, carol, "m.room.message", text(body), parents=[parent]
        )

    said = [says("too early", early), says("back", parent[speaks])]
    assert await peers.link(old.gone).send(said) == {}
    await alice.wait_for_event(old.room.id, said[1].id)
    assert await bodies(alice, old.room.id) == ["before carol", "older", "newer", "back"]
    await old.has_the_state(alice)
    await alice.send(old.room.id, text("welcome back"))
    await old.gone.wait_for_pdu(lambda pdu: pdu["content"].get("body") == "welcome back")
    await verify(cairn, old.room.id)
