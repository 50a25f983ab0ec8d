"""What a move refuses, what survives an interruption, and going back."""

import asyncio
import contextlib
import json
import os
import ssl
import subprocess
import sys
from pathlib import Path

import pytest

from cairn.cluster.deployment.home import Home
from cairn.move import pairing, source
from cairn.net.rpc.peers import Dialer
from cairn.runtime.errors import Unavailable
from sim.clients import Client
from sim.moving.chatter import same_device
from sim.target import Target
from tests.move.moving_rig import (
    download,
    files_holding,
    in_thread,
    move,
    peer_by_secret,
    refusal,
    start_pair,
    target_of,
    tracebacks,
    upload,
)


def fragments(cluster):
    return [path for path in cluster.data.glob("nodes/*/vault/*/**/*") if path.is_file()]


async def test_a_wrong_target_is_refused_before_anything_is_copied(start_cairn, cairn, tmp_path):
    (old, new), small = await asyncio.gather(
        start_pair(start_cairn), in_thread(start_cairn, standby=True, budget="20MB")
    )
    alice = await Client(Target.of(old)).register("alice")
    await upload(old, alice, os.urandom(15 << 20))
    invitation = tmp_path / "invitation.json"
    await in_thread(new.run, "move", "invite", str(invitation))
    forged = tmp_path / "forged.json"
    forged.write_text(json.dumps(json.loads(invitation.read_text()) | {"secret": "c2VjcmV0"}))
    (tmp_path / "junk").write_bytes(b"\xff{")

    expected = [
        (old, ["start", "--to", cairn.data], "is not empty"),
        (old, ["start", "--to", small.data], "budget of 20 MB is too small"),
        (old, ["start", "--to", forged], "pairing secret"),
        (old, ["start", "--to", tmp_path / "junk"], "not an invitation"),
        (old, ["start", "--to", tmp_path / "nowhere"], "no cluster"),
        (old, ["start", "--to", new.data, "--rate", "fast"], "A rate is a size"),
        (old, ["cutover"], "No move is under way"),
        (new, ["start", "--to", small.data], "is a standby"),
    ]
    messages = await asyncio.gather(*[refusal(cluster, *words) for cluster, words, _ in expected])
    for (_, _, reason), message in zip(expected, messages, strict=True):
        assert reason in message
    assert fragments(small) == fragments(new) == []
    assert (await move(old, "status"))["phase"] == "none"

    await move(old, "start", "--to", invitation)
    assert fragments(new)
    assert "another cluster is under way" in await refusal(old, "start", "--to", small.data)
    assert "is not empty" in await refusal(cairn, "start", "--to", new.data)
    await check_that_only_the_secret_opens_the_port(old, pairing.read_invitation(invitation).secret)


async def check_that_only_the_secret_opens_the_port(old, secret):
    addresses = pairing.addresses_of(Home(old.data).read_charter(), pairing.DEPARTURE_PORT)
    assert (await peer_by_secret(addresses, secret).call(source.read_log, 0, 0)).head
    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anonymous.check_hostname, anonymous.verify_mode = False, ssl.CERT_NONE
    for dialer in (
        Dialer(None),
        Dialer(anonymous),
        peer_by_secret(addresses, b"another secret").dialer,
    ):
        with pytest.raises(Unavailable):
            await dialer.call(addresses[0], source.read_log, 0, 0)

    await in_thread(old.run, "move", "abort")
    with pytest.raises(Unavailable):
        async with asyncio.timeout(30):
            while True:
                with contextlib.closing(peer_by_secret(addresses, secret)) as peer:
                    await peer.call(source.read_log, 0, 0)
                await asyncio.sleep(0.1)


async def test_a_copy_resumes_and_the_server_moves_back(start_cairn):
    old, new = await start_pair(start_cairn, {"engine": "sqlite"})
    alice = await Client(Target.of(old)).register("alice", "a password")
    room_id = await alice.create_room()
    first = await alice.send(room_id, {"msgtype": "m.text", "body": "1"}, transaction_id="one")
    await alice.sync(0)
    files = {}
    for _ in range(24):
        data = os.urandom(1 << 20)
        files[await upload(old, alice, data)] = data

    program = Path(sys.executable).parent / "cairn"
    words = ["move", "start", "--to", new.data, "--rate", "2MB", "--dir", old.data]
    with subprocess.Popen([program, *words]) as command:
        try:
            async with asyncio.timeout(60):
                while (status := await move(old, "status"))["copied_bytes"] < 4 << 20:
                    pass
        finally:
            command.kill()
    assert status["copied_bytes"] < status["total_bytes"]
    assert status["seconds_left"] > 0
    node = (await in_thread(new.nodes))[0]
    new.kill(node)
    await in_thread(old.run, "move", "abort")
    new.restart(node)
    await in_thread(new.wait_ready)
    await move(old, "start", "--to", new.data)
    await move(old, "cutover")
    assert "another move" in await refusal(old, "abort")

    data = os.urandom(9 << 20)
    files[await upload(old, alice, data)] = data
    await in_thread(old.stop)
    await in_thread(old.start)
    for media, data in files.items():
        assert await download(old, alice, media) == data
    await in_thread(old.stop)

    key = (new.data / "secrets/signing.key").read_bytes()
    back = await in_thread(start_cairn, standby=True, engine="sqlite")
    await move(new, "start", "--to", back.data)
    await move(new, "cutover")
    assert files_holding(new.data, key.split()[-1]) == []
    await in_thread(new.stop)
    alice = same_device(alice, target_of(back, old))
    assert (
        await alice.send(room_id, {"msgtype": "m.text", "body": "1"}, transaction_id="one") == first
    )
    second = await alice.send(room_id, {"msgtype": "m.text", "body": "2"})
    events = (await alice.sync(0))["rooms"]["join"][room_id]["timeline"]["events"]
    assert [event["event_id"] for event in events] == [second]
    await Client(target_of(back, old)).login("alice", "a password")
    for media, data in files.items():
        assert await download(back, alice, media) == data
    assert tracebacks(old, new, back) == []
