"""A restored room finds a server that joined it after the backup, if anything names that server."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from urllib.parse import unquote

import pytest

from cairn.backup.report import SILENCE_S
from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from sim.wire.client import Response
from tests.backup.backup_rig import back_up, restored
from tests.federation.scenes import Scene
from tests.move.moving_rig import in_thread, tracebacks
from tests.rigs.basics import q, until
from tests.rigs.members import Member
from tests.rigs.waiting import eventually


@pytest.mark.parametrize("evidence", ["another room", "a transaction"])
def test_the_room_catches_up_and_its_messages_reach_that_server(world, evidence):
    far = world.cairn()
    world.start()
    home = world.blank().create()
    alice, bob = Member(home), Member(far, "bob")
    room = alice.room()
    if evidence == "another room":
        bob.join(alice.room(), home)
    home.must("backup", "--to", world.backups)
    bob.join(room, home)
    lost = alice.say(room)
    assert until(lambda: bob.sees(room, lost), 60)
    alice.server = world.restored(home, "--keep-sessions")
    early = alice.say(room)
    if evidence == "a transaction":
        bob.ok("PUT", f"/sendToDevice/m.test/{q(room)}", {"messages": {alice.id: {"*": {}}}})
    assert until(lambda: alice.sees(room, lost), 60)
    assert until(lambda: bob.sees(room, early), 60)
    assert alice.membership(room, bob.id) == "join"


def test_a_join_is_confirmed_only_once_the_continuous_backup_names_its_server(world):
    """The backup is held back, and killed as soon as the join is answered. Synapse stays silent."""
    far = world.synapse(presence={"enabled": False})
    world.start()
    home = world.blank().create()
    alice, bob = Member(home), Member(far, "bob")
    room = alice.room()
    with (said := world.root / "backup.out").open("w") as output:
        follower = home.begin("backup", "--follow", "--to", world.backups, stdout=output)
    assert until(lambda: "up to date" in said.read_text(), 120)
    bob.ok("GET", f"/profile/{q(alice.id)}")  # So that the keys are at hand.
    with ThreadPoolExecutor() as pool:
        stopped_at = time.monotonic()
        follower.send_signal(signal.SIGSTOP)
        joining = pool.submit(bob.join, room, home)
        assert until(lambda: alice.membership(room, bob.id) == "join", 60)
        if not wait([joining], 2).done:
            follower.send_signal(signal.SIGCONT)
        joining.result()
    follower.kill()
    follower.wait()
    if time.monotonic() > stopped_at + SILENCE_S / 2:
        pytest.skip("On so slow a machine, the backup may have counted as down")
    alice.server = world.restored(home, "--keep-sessions")
    assert alice.membership(room, bob.id) == "join"
    after = alice.say(room)
    assert until(lambda: bob.sees(room, after), 60)


def test_any_request_of_that_server_will_do(world):
    far = world.synapse(presence={"enabled": False})
    world.start()
    home = world.blank().create()
    alice, bob = Member(home), Member(far, "bob")
    room = alice.room()
    home.must("backup", "--to", world.backups)
    bob.join(room, home)
    lost = alice.say(room)
    assert until(lambda: bob.sees(room, lost), 60)
    alice.server = world.restored(home, "--keep-sessions")
    bob.ok("GET", f"/profile/{q(alice.id)}")
    assert until(lambda: alice.sees(room, lost), 60)


def test_so_it_does_if_that_server_first_sends_its_join_again(world):
    far = world.gated(world.cairn())
    world.start()
    home = world.blank().create()
    alice, bob, carol = Member(home), Member(far, "bob"), Member(far, "carol")
    room = alice.room()
    home.must("backup", "--to", world.backups)
    bob.join(room, home)
    lost = alice.say(room)
    assert until(lambda: bob.sees(room, lost), 60)
    far.gate.rule = lambda request: 502 if "/v1/event/" in request.path else None
    alice.server = world.restored(home, "--keep-sessions")
    alice.do(room, "invite", carol.id)  # This starts a roll call there.
    assert until(lambda: alice.membership(room, bob.id) == "join", 60)
    far.gate.open()
    assert until(lambda: alice.sees(room, lost), 60)


async def test_a_server_that_never_joined_learns_neither_room_nor_member(start_cairn, tmp_path):
    asked = []

    async def pretend(request):
        asked.append(unquote(request.path))
        if "/v1/event/" in request.path:
            return Response(200, b'{"pdus": [{"room_id": "!guess:example.org"}]}')
        return Response(403, b'{"errcode": "M_FORBIDDEN"}')

    old = start_cairn(shards=2)
    with Federation(old.authority.issue(), Target.of(old)) as peers:
        scene = await Scene.set(await Client(Target.of(old)).register("ada"), peers)
        zoe = await Client(Target.of(old)).register("zoe")
        rooms = [await zoe.create_room(room_version=version) for version in ("1", "11", "12")]
        await back_up(old, tmp_path / "backups")
        await in_thread(old.stop)
        peers._listeners[scene.peer.name].handler = pretend
        async with restored(old, tmp_path / "backups", tmp_path / "new") as new:
            await eventually(lambda: len({path for path in asked if "/v1/event/" in path}) >= 3, 60)
            assert not tracebacks(new)
    secrets = [zoe.user_id, *(room_id[1:] for room_id in rooms)]
    assert not [path for path in asked if any(secret in path for secret in secrets)]
