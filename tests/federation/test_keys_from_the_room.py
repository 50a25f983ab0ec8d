"""A key that its owner no longer supplies is taken from the room's servers, for that room only."""

import pytest

from cairn.federation.inbound.witnesses import outweighs
from sim.matrix.signing import Signer, canonical
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.remote.room import Room
from sim.servers.synapse import Synapse
from sim.target import Target
from tests.federation.dead_servers import MEGOLM, MEMBER, OldRoom, warning_about
from tests.federation.scenes import bodies, same_state, text
from tests.rigs.waiting import eventually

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


@pytest.mark.parametrize("owner", ["answers", "is away"])
async def test_one_member_cannot_make_up_a_moderators_key(cairn, peers, new_user, owner):
    """The scripted servers share what they know, so the honest ones are made to deny it."""
    alice = await new_user(cairn)
    old = await OldRoom.of_ours(peers, alice)
    honest = await peers.add_server()
    await peers.link(honest).join(old.room.id, honest.user("carol"))
    honest.refused = old.gone.refused = {"event"}
    real, old.gone.signer = old.gone.signer, Signer(old.gone.name, seed=666)
    old.host.known_keys.append(old.gone.signer)
    forged = [old.add(old.mod, "m.room.encryption", MEGOLM, ""), old.ban(honest.user("carol"))]
    old.gone.signer = real
    if owner == "answers":
        await peers.revive(old.gone)
    await old.bob_is_heard(alice)
    assert {event.id for event in forged}.isdisjoint((await alice.state(old.room.id)).values())
    assert (await old.try_to_send(alice)).status == 200


async def test_a_key_that_the_rooms_servers_agree_on_is_taken_for_new_events(
    cairn, peers, new_user
):
    alice = await new_user(cairn)
    old = await OldRoom.of_ours(peers, alice)
    old.host.known_keys.append(old.gone.signer)
    old.ban(old.host.user("troll"))
    old.say(old.mod, "from afar")
    await old.bob_is_heard(alice)
    await old.has_the_state(alice)
    assert await bodies(alice, old.room.id) == ["from afar", "life goes on"]


@pytest.mark.parametrize(
    ("verdicts", "is_upheld"),
    [
        ({"a": True}, True),
        ({"a": True, "b": False}, False),
        ({"a": True, "b": None}, True),
        ({"a": True, "b": True, "c": False}, True),
        ({"a": True, "b": True, "owner": False}, False),
        ({"a": True, "b": True, "mod": False}, False),
        ({"mod": True, "a": False, "b": False, "owner": False}, True),
        ({"mod": True, "a": True, "admin": False}, False),
        ({"owner": True, "admin": False}, True),
    ],
)
def test_rank_counts_before_numbers(verdicts, is_upheld):
    assert outweighs(verdicts, "owner", {"mod": 50, "admin": 100}) is is_upheld


@pytest.mark.parametrize("rests_on", ["create event", "old power levels"])
async def test_a_join_that_needs_a_lost_key_names_its_server_and_the_remedy(
    cairn, peers, new_user, rests_on
):
    old = await OldRoom.hosted(peers, is_founder_gone=rests_on == "create event")
    if rests_on == "old power levels":
        levels = {"users": {old.bob: 100, old.mod: 99}, "kick": 40}
        old.add(old.mod, "m.room.power_levels", levels, "")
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
