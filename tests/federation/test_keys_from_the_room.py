"""A key that its owner no longer supplies is taken from the room's servers, for the past only."""

import asyncio
from urllib.parse import quote

import pytest

from sim.matrix.events import countersign
from sim.matrix.signing import Signer, canonical
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.remote.history import HISTORY_ENDPOINTS
from sim.remote.room import Room
from sim.servers.synapse import Synapse
from sim.target import Target
from sim.wire.client import Response
from tests.federation.dead_servers import MEGOLM, MEMBER, OldRoom, warning_about
from tests.federation.scenes import bodies, same_state, text
from tests.rigs.waiting import eventually

AUTHORISER = "join_authorised_via_users_server"
STOCK_LIMITS = {"rc_federation": {}}


@pytest.mark.parametrize("version", [6, 11, 12])
async def test_a_room_whose_founder_is_gone_has_its_whole_state_and_history(
    cairn, peers, new_user, version
):
    old, alice = await OldRoom.hosted(peers, version, is_founder_gone=True), await new_user(cairn)
    old.host.known_keys.append(old.gone.signer)
    old.add(old.mod, "m.room.encryption", MEGOLM, "")
    old.ban(old.host.user("troll"))
    old.say(old.mod, "goodbye")
    (await old.join(alice)).ok()
    await old.has_the_state(alice)
    assert await bodies(alice, old.room.id) == ["goodbye"]


@pytest.mark.parametrize("reuses_id", [False, True])
async def test_the_old_key_of_a_server_that_has_a_new_one_is_found(
    cairn, peers, new_user, reuses_id
):
    old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
    old.host.known_keys.append(former := old.gone.signer)
    old.gone.signer = Signer(old.gone.name, seed=1)
    if reuses_id:
        old.gone.signer.key_id = former.key_id
    await peers.revive(old.gone)
    (await old.join(alice)).ok()
    await old.has_the_state(alice)
    said = old.say(old.mod, "new key")
    await old.push(said)
    await alice.wait_for_event(old.room.id, said.id)


async def test_such_a_key_proves_no_request_and_no_other_rooms_event(cairn, peers, new_user):
    old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
    old.host.known_keys.append(old.gone.signer)
    (await old.join(alice)).ok()
    link = peers.link(old.gone)
    link.patience_seconds = 0
    assert (await link.read("event", old.room.state[MEMBER, old.mod].id)).status == 503
    old.host.known_keys.clear()
    other = hosting.found(Room, old.gone.signer, old.mod, 11, {})
    peers.commons.rooms[other.id] = other
    alice.patience_seconds = 0
    assert (await alice.request("POST", f"/join/{other.id}?via={old.host.name}", {})).status == 502


@pytest.mark.parametrize("comes", ["pushed", "as a parent"])
@pytest.mark.parametrize("key", ["offered now", "taken at the join"])
async def test_such_a_key_proves_nothing_after_our_join(cairn, peers, new_user, key, comes):
    """Not even if its owner is away, no other server objects, and the event is dated back."""
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    if key == "taken at the join":
        old.host.known_keys.append(old.gone.signer)
    else:
        await peers.revive(old.gone)
    dated = old.room.state[MEMBER, old.mod].pdu["origin_server_ts"]
    (await old.join(alice)).ok()
    await old.has_the_state(alice)
    peers.kill(old.gone)
    if key == "offered now":
        old.gone.signer = Signer(old.gone.name, seed=666)
        old.host.known_keys.append(old.gone.signer)
    forged = [
        old.backdated(dated, "m.room.topic", {"topic": "forged"}, ""),
        old.backdated(dated, "m.room.message", text("forged")),
    ]
    if comes == "pushed":
        await old.push(*forged)
    await old.bob_is_heard(alice)
    assert await bodies(alice, old.room.id) == ["life goes on"]
    assert ("m.room.topic", "") not in await alice.state(old.room.id)


class Counted(set):
    times = 0

    def __contains__(self, event_id):
        self.times += (is_in := super().__contains__(event_id))
        return is_in


@pytest.mark.parametrize(
    "denier", ["the owner", "the owner, from which our join is kept", "another server"]
)
async def test_a_joins_answer_cannot_plant_a_key(cairn, peers, new_user, denier):
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    honest = await peers.add_server()
    old.room.add(
        honest.signer, carol := honest.user("carol"), MEMBER, {"membership": "join"}, carol
    )
    with old.forging() as made_up:
        forged = old.add(old.mod, "m.room.topic", {"topic": "forged"}, "")
    old.host.known_keys += [old.gone.signer, made_up]
    if denier == "another server":
        honest.lacks.add(forged.id)
    else:
        await peers.revive(old.gone)
        old.gone.refused = set() if denier == "the owner" else {"event"}
    (await old.join(alice)).ok()
    expected = {key: event.id for key, event in old.room.state.items() if event is not forged}
    assert await alice.state(old.room.id) == expected
    if denier == "another server":
        # What was left out is tried again, and the host's word counts for no more then.
        asked = honest.lacks = Counted(honest.lacks)
        # The peers share this loop, and must go on answering.
        await asyncio.to_thread(cairn.run, "key", "retry", old.room.id)
        await eventually(lambda: asked.times > 1, 60)
        assert await alice.state(old.room.id) == expected


@pytest.mark.parametrize("fault", ["does not federate with us", "is sick"])
async def test_another_server_that_the_member_named_has_no_veto(cairn, peers, new_user, fault):
    old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
    member, last = await peers.add_server(), await peers.add_server()
    carol, listener = member.user("carol"), peers._listeners[last.name]
    old.room.add(member.signer, carol, MEMBER, {"membership": "join"}, carol)
    for server in old.host, member:
        server.known_keys.append(old.gone.signer)
    usual = listener.handler

    async def answer(request):
        if fault == "does not federate with us":
            return Response(403, b'{"errcode": "M_FORBIDDEN"}')
        return await usual(request) if "/make_join/" in request.path else Response(503, b"{}")

    listener.handler, alice.patience_seconds = answer, 0
    via = "&".join(f"via={server.name}" for server in (old.host, member, last))
    (await alice.request("POST", f"/join/{old.room.id}?{via}", {})).ok()
    await old.has_the_state(alice)


async def rekeyed_and_mute(old):
    """It offers joins to the room, and answers no read of it. Gives the key that it dropped."""
    former, old.gone.signer = old.gone.signer, Signer(old.gone.name, seed=1)
    old.gone.refused = set(HISTORY_ENDPOINTS)
    await old.peers.revive(old.gone)
    return former


async def test_a_founder_that_shows_nothing_is_handed_our_join(cairn, peers, new_user):
    old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
    old.host.known_keys.append(await rekeyed_and_mute(old))
    alice.patience_seconds = 0
    (await old.join(alice)).ok()
    await old.has_the_state(alice)


async def test_so_is_such_a_moderator_whose_key_comes_later(cairn, peers, new_user):
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    former = await rekeyed_and_mute(old)
    (await old.join(alice)).ok()
    assert (MEMBER, old.mod) not in await alice.state(old.room.id)
    old.host.known_keys.append(former)
    await old.has_the_state(alice)


async def test_an_owner_that_refuses_our_join_too_backs_nothing(cairn, peers, new_user):
    """So does an honest one, if the join follows a forgery."""
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    with old.forging() as made_up:
        old.add(old.mod, "m.room.topic", {"topic": "forged"}, "")
    old.host.known_keys.append(made_up)
    old.gone.refused = {*HISTORY_ENDPOINTS, "send_join"}
    await peers.revive(old.gone)
    (await old.join(alice)).ok()
    assert ("m.room.topic", "") not in await alice.state(old.room.id)


async def test_a_founder_that_was_set_up_again_from_nothing_has_no_say(cairn, peers, new_user):
    old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
    old.host.known_keys.append(old.gone.signer)
    old.gone.signer, old.gone.refused = Signer(old.gone.name, seed=1), {"event", "make_join"}
    await peers.revive(old.gone)
    (await old.join(alice)).ok()
    await old.has_the_state(alice)


@pytest.mark.parametrize("answer", [(403, b"<html>Nothing here</html>"), (200, b"{}")])
async def test_nor_has_a_web_server_at_its_address(cairn, peers, new_user, monkeypatch, answer):
    old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
    old.host.known_keys.append(old.gone.signer)

    async def parked(request):
        return Response(*answer)

    monkeypatch.setattr(peers._listeners[old.gone.name], "handler", parked)
    await peers.revive(old.gone)
    alice.patience_seconds = 0
    (await old.join(alice)).ok()
    await old.has_the_state(alice)


@pytest.mark.parametrize("next_in_rank", ["a moderator", "nobody"])
async def test_a_dead_admin_does_not_keep_a_later_key_out(cairn, peers, new_user, next_in_rank):
    old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
    if next_in_rank == "a moderator":
        levels = {"users": {old.gone.user("founder"): 100, old.mod: 99, old.bob: 50}}
        old.add(old.gone.user("founder"), "m.room.power_levels", levels, "")
    peers.kill(other := await peers.add_server())
    old.room.add(other.signer, carol := other.user("carol"), MEMBER, {"membership": "join"}, carol)
    old.host.known_keys.append(old.gone.signer)
    (await old.join(alice)).ok()
    assert (MEMBER, carol) not in await alice.state(old.room.id)
    old.host.known_keys.append(other.signer)
    await old.has_the_state(alice)


async def test_a_server_that_answered_lately_is_waited_for(cairn, peers, new_user):
    """Otherwise the join's server could choose a moment at which the signer is restarting."""
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    await peers.revive(old.gone)
    await peers.link(old.gone).join(await alice.create_room(), old.mod)
    peers.kill(old.gone)
    with old.forging() as made_up:
        forged = old.add(old.mod, "m.room.topic", {"topic": "forged"}, "")
    old.host.known_keys.append(made_up)
    (await old.join(alice)).ok()
    expected = {key: event.id for key, event in old.room.state.items() if event is not forged}
    assert await alice.state(old.room.id) == expected


@pytest.mark.parametrize(
    "offered_by", ["the admin's server", "another", "another, once the admin's keys have run out"]
)
async def test_later_a_key_for_the_joins_state_needs_the_highest_rank(
    cairn, peers, new_user, monkeypatch, offered_by
):
    """Otherwise a member could wait for a moment at which those who would object are away."""
    if offered_by.endswith("run out"):
        monkeypatch.setattr("sim.remote.server._KEY_LIFETIME_MS", 0)
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    other = await peers.add_server()
    old.room.add(other.signer, carol := other.user("carol"), MEMBER, {"membership": "join"}, carol)
    (await alice.request("POST", f"/join/{old.room.id}?via={other.name}", {})).ok()
    if offered_by == "the admin's server":
        old.host.known_keys.append(old.gone.signer)
        await old.has_the_state(alice)
        return
    peers.kill(old.host)
    other.known_keys.append(old.gone.signer)
    asked = peers.commons.requests["query"]
    await eventually(lambda: peers.commons.requests["query"] >= asked + 2)
    assert (MEMBER, old.mod) not in await alice.state(old.room.id)


@pytest.mark.parametrize("silence", ["is down", "gives only its keys"])
@pytest.mark.parametrize("objector", ["the owner", "a witness"])
async def test_later_a_server_keeps_its_say_while_it_is_silent(
    cairn, peers, new_user, monkeypatch, objector, silence
):
    """Even against the admin's server, and though our copy of its keys has run out."""
    monkeypatch.setattr("sim.remote.server._KEY_LIFETIME_MS", 0)
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    if objector == "the owner":
        await peers.revive(honest := old.gone)
    else:
        carol = (honest := await peers.add_server()).user("carol")
        old.room.add(honest.signer, carol, MEMBER, {"membership": "join"}, carol)
        old.host.known_keys.append(old.gone.signer)
    with old.forging() as made_up:
        honest.lacks.add(old.add(old.mod, "m.room.topic", {"topic": "forged"}, "").id)
    (await old.join(alice)).ok()
    if silence == "is down":
        peers.kill(honest)
    else:
        give_only_keys(peers, honest)
    old.host.known_keys.append(made_up)
    listener, offers = peers._listeners[old.host.name], []
    usual = listener.handler

    async def count_offers(request):
        offers.append(request.path.endswith("/key/v2/query"))
        return await usual(request)

    listener.handler = count_offers
    await eventually(lambda: sum(offers) >= 2 or has_topic(alice, old), 60)
    assert not await has_topic(alice, old)


async def has_topic(client, old):
    return ("m.room.topic", "") in await client.state(old.room.id)


def give_only_keys(peers, server):
    """As when its main process is up, and its federation workers are not."""
    listener = peers._listeners[server.name]
    usual = listener.handler

    async def answer(request):
        return await usual(request) if "/key/" in request.path else Response(503, b"{}")

    listener.handler = answer


async def test_an_owner_that_gives_only_its_keys_is_waited_for_at_the_join(cairn, peers, new_user):
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    with old.forging() as made_up:
        old.add(old.mod, "m.room.topic", {"topic": "forged"}, "")
    old.host.known_keys.append(made_up)
    await peers.revive(old.gone)
    give_only_keys(peers, old.gone)
    (await old.join(alice)).ok()
    assert not await has_topic(alice, old)


@pytest.mark.parametrize("witness", ["is long dead", "was set up again from nothing"])
async def test_a_witness_that_is_gone_does_not_keep_a_later_key_out(
    cairn, peers, new_user, witness
):
    old, alice = await OldRoom.hosted(peers), await new_user(cairn)
    carol = (other := await peers.add_server()).user("carol")
    old.room.add(other.signer, carol, MEMBER, {"membership": "join"}, carol)
    if witness == "is long dead":
        peers.kill(other)
        old.host.known_keys.append(other.signer)
    else:
        other.refused = {"event", "make_join"}
    (await old.join(alice)).ok()
    state = await alice.state(old.room.id)
    assert (MEMBER, carol) in state and (MEMBER, old.mod) not in state
    old.host.known_keys.append(old.gone.signer)
    await old.has_the_state(alice)


async def test_a_signature_in_our_name_that_we_did_not_make_is_not_served(cairn, peers, new_user):
    alice, peer = await new_user(cairn), await peers.add_server()
    link, room_id = peers.link(peer), await alice.create_room(room_version="11")
    room, made_up = await link.join(room_id, peer.user("bob")), Signer(cairn.server_name, seed=666)
    for name, extra in (("plain", {}), ("let-in", {AUTHORISER: alice.user_id})):
        user, content = peer.user(name), {"membership": "join"} | extra
        join = room.build(peer.signer, user, MEMBER, content, state_key=user)
        path = f"/v2/send_join/{room_id}/{quote(join.id, safe='')}"
        reply = (await link.request("PUT", path, countersign(join.pdu, 11, made_up))).ok()
        state = (
            await link.read("state", room_id, event_id=await alice.send(room_id, text(1)))
        ).ok()
        copies = [reply["event"], *(await link.read("event", join.id)).ok()["pdus"]]
        copies += [pdu for pdu in state["pdus"] if pdu["state_key"] == user]
        for pdu in copies:
            ours = pdu["signatures"].get(cairn.server_name, {})
            assert made_up.key_id not in ours and len(ours) == len(extra)


@pytest.mark.parametrize("rests_on", ["create event", "power levels", "old power levels"])
async def test_a_join_that_needs_a_lost_key_names_its_server_and_the_remedy(
    cairn, peers, new_user, rests_on
):
    old = await OldRoom.hosted(peers, is_founder_gone=rests_on == "create event")
    if rests_on != "create event":
        levels = {"users": {old.bob: 100, old.mod: 99}, "kick": 40}
        old.add(old.mod, "m.room.power_levels", levels, "")
    if rests_on == "old power levels":
        old.add(old.bob, "m.room.power_levels", {"users": {old.bob: 100}}, "")
    alice = await new_user(cairn)
    alice.patience_seconds = 0
    reply = await old.join(alice)
    assert reply.status == 502
    for message in (reply.json()["error"], await warning_about(cairn, old.room.id)):
        assert old.gone.name in message and "federation.notaries" in message
        assert old.host.name not in message.replace(old.room.id, "")


async def test_a_notary_is_asked_for_the_key_that_a_server_has_dropped(
    start_cairn, authority, new_user
):
    with Federation(authority.issue()) as outside:
        notary = await outside.add_server()
        cairn = start_cairn(settings={"federation.notaries": f'["{notary.name}"]'})
        with Federation(authority.issue(), Target.of(cairn)) as peers:
            old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
            notary.known_keys.append(old.gone.signer)
            old.gone.signer = Signer(old.gone.name, seed=1)
            await peers.revive(old.gone)
            (await old.join(alice)).ok()
            await old.has_the_state(alice)


async def test_cairn_passes_on_a_rooms_keys_to_that_rooms_servers_only(
    cairn, start_cairn, authority, new_user
):
    second = start_cairn()
    alice, guest = await new_user(cairn), await new_user(second)
    with Federation(authority.issue(), Target.of(cairn), Target.of(second)) as peers:
        old = await OldRoom.hosted(peers, is_founder_gone=True)
        old.host.known_keys.append(old.gone.signer)
        (await old.join(alice)).ok()
        peers.kill(old.host)
        (await guest.request("POST", f"/join/{old.room.id}?via={cairn.server_name}", {})).ok()
        await same_state(old.room.id, alice, guest)
        outsider = (await peers.add_server()).signer
        query = {"server_keys": {old.gone.name: {}}}
        path, http = "/_matrix/key/v2/query", alice._http
        for body in (query, query | {"coop.kettleworth.room_id": old.room.id}):
            raw = canonical(body)
            header = outsider.authorization("POST", path, cairn.server_name, raw)
            reply = await http.request("POST", path, raw, header)
            assert reply.status == 403 or reply.json() == {"server_keys": []}


@pytest.fixture(scope="module")
def stock(tmp_path_factory, authority):
    with Synapse(tmp_path_factory.mktemp("stock"), authority, config=STOCK_LIMITS) as server:
        yield server


@pytest.mark.parametrize("founder", ["is gone", "has a new key"])
async def test_synapse_supplies_the_key_of_a_rooms_founder(
    cairn, stock, authority, new_user, founder
):
    alice, sam = await new_user(cairn), await new_user(stock)
    with Federation(authority.issue(), Target.of(cairn), Target.of(stock)) as peers:
        gone = await peers.add_server()
        room = hosting.found(Room, gone.signer, mod := gone.user("mod"), 11, {})
        peers.commons.rooms[room.id] = room
        room.add(gone.signer, mod, "m.room.encryption", MEGOLM, "")
        room.add(gone.signer, mod, MEMBER, {"membership": "ban"}, f"@troll:{cairn.server_name}")
        (await sam.request("POST", f"/join/{room.id}?via={gone.name}", {})).ok()
        await sam.call("GET", "rooms", room.id, "members")  # This waits for the whole state.
        if founder == "is gone":
            peers.kill(gone)
        else:
            gone.signer = Signer(gone.name, seed=1)
        (await alice.request("POST", f"/join/{room.id}?via={stock.server_name}", {})).ok()
        state = await same_state(room.id, alice, sam)
        assert ("m.room.encryption", "") in state


async def test_history_begins_where_the_only_other_server_came_in(
    cairn, stock, authority, new_user
):
    """Synapse knows no state from before its own join, and the founder has left."""
    alice, sam = await new_user(cairn), await new_user(stock)
    with Federation(authority.issue(), Target.of(cairn), Target.of(stock)) as peers:
        first = await peers.add_server()
        room = hosting.found(Room, first.signer, founder := first.user("founder"), 11, {})
        peers.commons.rooms[room.id] = room
        (await sam.request("POST", f"/join/{room.id}?via={first.name}", {})).ok()
        await sam.call("GET", "rooms", room.id, "members")
        said = [await sam.send(room.id, text(number)) for number in range(5)]
        await eventually(lambda: said[-1] in room.events)
        left = room.add(first.signer, founder, MEMBER, {"membership": "leave"}, founder)
        assert await peers.link(first, Target.of(stock)).send([left]) == {}
        await sam.wait_for_event(room.id, left.id)
        (await alice.request("POST", f"/join/{room.id}?via={stock.server_name}", {})).ok()
        assert await bodies(alice, room.id) == list("01234")
