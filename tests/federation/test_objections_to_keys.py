"""A server that has objected to a made-up key keeps its say, whatever becomes of it."""

import asyncio

import pytest

from cairn.federation.verify.shard.room_keys import note_objectors, objectors_to
from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.dead_servers import MEMBER, OldRoom
from tests.federation.test_keys_from_the_room import has_topic
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


@pytest.fixture
def impatient(start_cairn, tmp_path, monkeypatch):
    """A server for which any silence is a day long, and every key has run out."""
    patch = "from cairn.federation import key_store\nkey_store.LONG_SILENCE_MS = -(1 << 40)\n"
    (tmp_path / "sitecustomize.py").write_text(patch)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setattr("sim.remote.server._KEY_LIFETIME_MS", 0)
    return start_cairn()


async def refused_forgery(peers, alice, objector):
    """Gives the room, and the server whose word kept a topic out of it at the join."""
    old = await OldRoom.hosted(peers)
    if objector == "the owner":
        await peers.revive(honest := old.gone)
    else:
        carol = (honest := await peers.add_server()).user("carol")
        old.room.add(honest.signer, carol, MEMBER, {"membership": "join"}, carol)
        old.host.known_keys.append(old.gone.signer)
    with old.forging() as made_up:
        honest.lacks.add(old.add(old.mod, "m.room.topic", {"topic": "forged"}, "").id)
    old.host.known_keys.append(made_up)
    (await old.join(alice)).ok()
    assert not await has_topic(alice, old)
    return old, honest


async def shows_topic_after_a_search(stopped, old, alice):
    listener, offers = old.peers._listeners[old.host.name], []
    usual = listener.handler

    async def count_offers(request):
        offers.append(request.path.endswith("/key/v2/query"))
        return await usual(request)

    listener.handler = count_offers
    await asyncio.to_thread(stopped.start)
    await asyncio.to_thread(stopped.run, "key", "retry", old.room.id, check=False)
    await eventually(lambda: sum(offers) >= 3 or has_topic(alice, old), 90)
    return await has_topic(alice, old)


@pytest.mark.parametrize(
    ("objector", "fate"),
    [
        ("the owner", "is gone"),
        ("a witness", "is gone"),
        ("a witness", "is out of the room"),
        ("a witness", "is kicked"),
    ],
)
async def test_an_objection_outlasts_its_server(impatient, authority, new_user, objector, fate):
    with Federation(authority.issue(), Target.of(impatient)) as peers:
        old, honest = await refused_forgery(peers, alice := await new_user(impatient), objector)
        if fate == "is kicked":
            kick = old.add(old.bob, MEMBER, {"membership": "leave"}, honest.user("carol"))
            await old.push(kick)
            await alice.wait_for_event(old.room.id, kick.id)
        await asyncio.to_thread(impatient.stop)
        if fate == "is gone":
            peers.kill(honest)
        else:
            honest.refused = {"event", "make_join"}
        assert not await shows_topic_after_a_search(impatient, old, alice)


async def test_a_witness_can_change_its_mind(cairn, peers, new_user):
    old, honest = await refused_forgery(peers, alice := await new_user(cairn), "a witness")
    honest.lacks.clear()
    await old.has_the_state(alice)


async def test_every_objection_is_kept_and_none_counts_as_the_owners(tmp_path):
    """Accomplices can object first, and back the forgery once the honest server has gone."""
    where, accomplices = ("!a:a.test", "owner.test"), [f"{n}.test" for n in range(16)]
    async with LocalCluster(tmp_path, shards=1) as local:
        for _ in range(2):
            await local.call(note_objectors, *where, accomplices)
            assert await local.call(objectors_to, *where) == accomplices
        for honest in ("one.test", "two.test"):
            await local.call(note_objectors, *where, [honest])
        assert await local.call(objectors_to, *where) == [*accomplices, "one.test", "two.test"]


async def test_the_objection_of_a_server_that_has_died_stands(impatient, authority, new_user):
    """The key is true and the witness was only behind, but a forgery would look just the same."""
    with Federation(authority.issue(), Target.of(impatient)) as peers:
        alice, old = await new_user(impatient), await OldRoom.hosted(peers)
        carol = (witness := await peers.add_server()).user("carol")
        old.room.add(witness.signer, carol, MEMBER, {"membership": "join"}, carol)
        topic = old.add(old.mod, "m.room.topic", {"topic": "true"}, "")
        witness.lacks |= {topic.id, old.room.state[MEMBER, old.mod].id}
        old.host.known_keys.append(old.gone.signer)
        (await old.join(alice)).ok()
        await asyncio.to_thread(impatient.stop)
        peers.kill(witness)
        assert not await shows_topic_after_a_search(impatient, old, alice)
