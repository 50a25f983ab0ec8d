"""Whoever had a cluster's secrets also had those of its moves. Replacing the first ends both."""

import pytest

from cairn.cluster.deployment.home import Home
from cairn.move import pairing, tunnel
from cairn.runtime.errors import Unavailable
from sim.clients import Client
from sim.target import Target
from tests.move.moving_rig import in_thread, move, peer_by_secret, start_pair, target_of, tracebacks
from tests.rigs.waiting import eventually


async def tunnel_opens(cluster, port, secret):
    peer = peer_by_secret(pairing.addresses_of(Home(cluster.data).read_charter(), port), secret)
    envelope = tunnel.Envelope("GET", "/_matrix/client/versions", "", {}, "127.0.0.1")
    try:
        await tunnel.send(peer.dialer, await peer.reach(), envelope, b"")
    except Unavailable:
        return False
    finally:
        peer.close()
    return True


async def replace_secrets(cluster):
    await in_thread(cluster.stop)
    await in_thread(cluster.run, "key", "replace-secrets")
    await in_thread(cluster.start)


@pytest.mark.parametrize("is_aborted", [True, False])
async def test_an_earlier_move_opens_nothing_and_a_later_one_works(start_cairn, is_aborted):
    old, new = await start_pair(start_cairn, {"shards": 1})
    ada = await Client(Target.of(old)).register("ada")
    await move(old, "start", "--to", new.data)
    if is_aborted:
        await in_thread(old.run, "move", "abort")
    door = old, pairing.DEPARTURE_PORT, pairing.invite(Home(new.data)).secret
    await eventually(lambda: tunnel_opens(*door))

    await replace_secrets(old)
    await Client(Target.of(old)).register("bob")
    assert not await tunnel_opens(*door)

    async def has_ended():
        return (await move(old, "status"))["phase"] == "aborted"

    await eventually(has_ended)
    assert not await tunnel_opens(*door)

    await move(old, "start", "--to", new.data)
    await move(old, "cutover")
    moved = Client(target_of(new, old))
    moved.access_token = ada.access_token
    await moved.create_room()
    assert not tracebacks(old, new)


async def test_nor_does_the_move_that_brought_the_server_here(start_cairn):
    old = await in_thread(start_cairn, shards=1)
    new = await in_thread(start_cairn, standby=True, server_name=old.server_name)
    await move(old, "start", "--to", new.data)
    await move(old, "cutover")
    await Client(target_of(new, old)).register("ada")
    door = new, pairing.ARRIVAL_PORT, pairing.invite(Home(new.data)).secret
    assert await tunnel_opens(*door)

    await replace_secrets(new)
    await Client(target_of(new, old)).register("bob")
    assert not await tunnel_opens(*door)


async def test_a_key_that_was_put_into_a_standby_does_not_make_it_a_server(start_cairn):
    old, new = await start_pair(start_cairn, {"shards": 1})
    await move(old, "start", "--to", new.data)
    await in_thread(new.stop)
    Home(new.data).key_file.write_bytes(Home(old.data).read_key())
    result = await in_thread(new.run, "key", "replace-secrets", check=False)
    assert "This is a standby" in result.stderr
