"""After the handover the old cluster falls silent, and the new one starts if it can hear of it."""

import asyncio
import contextlib
import subprocess
from types import SimpleNamespace

from cairn.api import gate
from cairn.cluster import front as fronts
from cairn.cluster.client import Cluster, Moved
from cairn.cluster.deployment.home import Home
from cairn.cluster.settings import Settings
from cairn.federation.signer import Signer
from cairn.move import pairing, usher
from cairn.move.usher import Stage
from cairn.net.rpc.peers import Dialer
from cairn.protocol.signing import SigningKey
from cairn.runtime.tasks import Tasks
from sim.clients import Client
from sim.moving.chatter import same_device
from sim.target import Target
from tests.move.moving_rig import (
    in_thread,
    move,
    patched_program,
    peer_by_secret,
    refusal,
    start_pair,
    target_of,
)
from tests.rigs.waiting import eventually

LOSING_HANDOVERS = """
from cairn.move.channel import Peer
from cairn.move.cutover import Handover
from cairn.runtime.errors import Unavailable

async def call(self, function, *arguments, real=Peer.call):
    if any(isinstance(each, Handover) for each in arguments):
        raise Unavailable("The link is cut")
    return await real(self, function, *arguments)

Peer.call = call
"""


async def test_an_open_write_keeps_neither_services_nor_the_key(tmp_path, monkeypatch):
    tasks, upload_ends = {}, asyncio.Event()

    class Service:
        def __init__(self, front):
            front.tasks.spawn(self.start_more(front))

        async def start_more(self, front):
            tasks["service"] = front.tasks.spawn(asyncio.Event().wait())

    async def slow_upload(router, request):
        tasks["write"] = front.tasks.spawn(upload_ends.wait())
        await tasks["write"]
        return 200, [], b""

    monkeypatch.setattr(fronts, "_STANDING", [Service])
    monkeypatch.setattr(gate, "dispatch", slow_upload)
    monkeypatch.setattr(gate, "SIGNING_GRACE_S", 0.2, raising=False)
    (key_file := tmp_path / "key").write_text(SigningKey.generate("example.org").to_text())
    front = fronts.Front("f", "example.org", key_file, Settings({}), Cluster("", 1, Dialer(None)))
    ends = {"arrivals": SimpleNamespace(), "departures": SimpleNamespace()}
    ushering = SimpleNamespace(stage=Stage.SERVING, on_retirement=[], tasks=Tasks(), **ends)
    request = SimpleNamespace(method="POST", path="/_matrix/media/v3/upload")
    answer = asyncio.create_task(gate.Gate(front, None, ushering).answer(request))
    front.start()
    signer = front.service(Signer)
    await eventually(lambda: len(tasks) == 2)

    ushering.stage = Stage.RETIRED
    ushering.on_retirement[0]()
    assert signer.key
    await eventually(tasks["service"].cancelled, 5)

    def has_no_key():
        try:
            return not signer.key
        except Moved:
            return True

    await eventually(has_no_key, 5)
    upload_ends.set()
    assert (await answer)[0] == 200


async def test_a_standby_that_is_not_told_asks_for_the_handover(start_cairn, tmp_path):
    program = patched_program(tmp_path / "bin", LOSING_HANDOVERS)
    old, new = await start_pair(start_cairn, {"shards": 1, "program": program})
    alice = await Client(Target.of(old)).register("alice")
    room_id = await alice.create_room()
    await move(old, "start", "--to", new.data)
    with subprocess.Popen([program, "move", "cutover", "--dir", old.data]) as command:
        try:
            await eventually((new.data / "secrets/signing.key").exists, 60)
        finally:
            command.kill()
    await same_device(alice, target_of(new, old)).send(room_id, {"msgtype": "m.text", "body": "1"})

    await eventually((old.data / "secrets/moved.json").exists)
    await in_thread(old.stop)
    (program.parent / "sitecustomize.py").unlink()
    await in_thread(old.start)
    addresses = pairing.addresses_of(Home(old.data).read_charter(), pairing.DEPARTURE_PORT)
    with contextlib.closing(
        peer_by_secret(addresses, pairing.invite(Home(new.data)).secret)
    ) as peer:
        assert await peer.call(usher.read_handover)


async def test_commands_on_the_wrong_cluster_are_refused(start_cairn):
    old, new = await start_pair(start_cairn, {"shards": 1})
    for is_paired in (False, True):
        if is_paired:
            await move(old, "start", "--to", new.data)
        for command in ("abort", "cutover"):
            assert "is a standby" in await refusal(new, command)
    await move(old, "cutover")
    assert "No move is under way" in await refusal(new, "cutover")


LOSING_ENQUIRIES = """
from cairn.move.usher import Usher

Usher.handover = None
"""


async def test_clusters_that_are_cut_apart_wait_for_the_operator(start_cairn, tmp_path):
    """The old one cannot know that its handover was lost, so it must not serve again."""
    program = patched_program(tmp_path / "bin", LOSING_HANDOVERS + LOSING_ENQUIRIES)
    old, new = await start_pair(start_cairn, {"shards": 1, "program": program})
    alice = await Client(Target.of(old)).register("alice")
    room_id, farewell = await alice.create_room(), old.data / "secrets/moved.json"
    await move(old, "start", "--to", new.data)
    with subprocess.Popen([program, "move", "cutover", "--dir", old.data]) as command:
        try:
            await eventually(lambda: not (old.data / "secrets/signing.key").exists(), 60)
        finally:
            command.kill()
    assert "has been handed over" in await refusal(old, "abort")
    assert (await move(new, "status"))["phase"] == "standing by"
    assert not (new.data / "secrets/signing.key").exists()

    await in_thread(new.run, "move", "activate", str(farewell))
    await same_device(alice, target_of(new, old)).send(room_id, {"msgtype": "m.text", "body": "1"})
