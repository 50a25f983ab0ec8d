"""Changing the signing key under traffic with real Synapses, a node that is down, and a move."""

import asyncio
import json
import sqlite3
from urllib.parse import quote

from signedjson.key import decode_verify_key_base64, get_verify_key, read_signing_keys
from signedjson.sign import verify_signed_json

from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.front import Front
from cairn.cluster.settings import Settings
from cairn.federation import keyring
from cairn.federation.own_keys import OVERLAP_MS, Rotation
from cairn.federation.signer import Signer
from cairn.net.rpc.peers import Dialer
from cairn.protocol.signing import SigningKey
from cairn.storage.log import Change
from tests.federation.scenes import same_state, text
from tests.move.moving_rig import files_holding, in_thread, move
from tests.operations.watching import ask
from tests.rigs.waiting import eventually

CHECKPOINTS = "/_matrix/client/unstable/coop.kettleworth.compaction/rooms/{}/checkpoints"


def published(url):
    return ask(url, "/_matrix/key/v2/server").json()


def signer_of(signed, document):
    """The ID of the published key that signed this, by an independent library."""
    name, keys = document["server_name"], document["verify_keys"] | document["old_verify_keys"]
    (key_id,) = signed["signatures"][name]
    verify_signed_json(
        signed, name, decode_verify_key_base64(*key_id.split(":"), keys[key_id]["key"])
    )
    return key_id


def checkpoint(url, user, room_id):
    return ask(url, CHECKPOINTS.format(quote(room_id)), user.access_token).json()["checkpoints"][0]


def signers_known_to(synapse, event_id):
    (path,) = synapse.directory.rglob("synapse.db")
    with sqlite3.connect(f"file:{path}?mode=ro", uri=True) as database:
        query = "SELECT json FROM event_json WHERE event_id = ?"
        (row,) = database.execute(query, (event_id,)).fetchone()
    return [key_id for keys in json.loads(row)["signatures"].values() for key_id in keys]


async def test_old_and_new_signatures_hold_through_rotations_and_a_move(
    start_cairn, start_synapse, new_user
):
    old, new, early, late = await asyncio.gather(
        in_thread(start_cairn, nodes=3, shards=4),
        in_thread(start_cairn, standby=True),
        in_thread(start_synapse),
        in_thread(start_synapse),
    )
    ada, bob = await new_user(old), await new_user(early)
    room_id = await ada.create_room(room_alias_name="keys")
    await bob.join(f"#keys:{old.server_name}")

    async def key_that_reaches_synapse(speaker):
        event_id = await speaker.send(room_id, text("which key?"))
        await bob.wait_for_event(room_id, event_id)
        return signers_known_to(early, event_id)

    (first,) = published(old.client_url)["verify_keys"]
    assert await key_that_reaches_synapse(ada) == [first]
    await in_thread(old.run, "compact", "--keep-newest", "1")
    saved = checkpoint(old.client_url, ada, room_id)

    sleeper = old.nodes()[0]
    old.kill(sleeper)
    rotation = asyncio.create_task(in_thread(old.report, "key", "rotate"))
    said = []
    while not rotation.done():
        said.append(await ada.send(room_id, text(len(said))))
        await asyncio.sleep(0.1)
    assert [key["state"] for key in rotation.result()["keys"]] == ["old", "in use"]
    second = rotation.result()["keys"][1]["key_id"]
    for event_id in said:
        await bob.wait_for_event(room_id, event_id)
    assert await key_that_reaches_synapse(ada) == [second]

    old.restart(sleeper)
    await eventually(lambda: old.status()["healthy"], 90)
    for node in old.status()["nodes"]:
        document = published(node["client_url"])
        assert signer_of(saved, document) == first
        assert signer_of(checkpoint(node["client_url"], ada, room_id), document) == second

    await move(old, "start", "--to", new.data)
    third = (await in_thread(old.report, "key", "rotate"))["keys"][2]["key_id"]
    exported = old.run("key", "export").stdout
    await move(old, "cutover")
    assert new.run("key", "export").stdout == exported
    assert "has moved" in old.run("status", check=False).stdout
    assert files_holding(old.data, exported.split()[-1].encode()) == []
    assert "has moved" in old.run("key", "export", check=False).stderr
    document = published(new.client_url)
    verify_signed_json(document, old.server_name, get_verify_key(*read_signing_keys([exported])))
    assert signer_of(saved, document) == first
    assert await key_that_reaches_synapse(ada) == [third]

    carol = await new_user(late)
    await carol.join(f"#keys:{old.server_name}")
    await same_state(room_id, ada, bob, carol)
    await bob.wait_for_event(room_id, await carol.send(room_id, text("hello")))
    await in_thread(new.run, "verify", "--against", early.server_name)


async def test_a_list_that_an_earlier_release_wrote_can_grow(start_cairn):
    cairn = await in_thread(start_cairn, shards=2)
    earlier = directory.encode([{"key_id": "ed25519:b", "salt": b"salt", "began_ms": 5}])
    access = Access(Home(cairn.data))
    await access.log.commit([Change(put=[(directory.ROTATIONS_KEY, earlier)])])
    await access.close()
    keys = (await in_thread(cairn.report, "key", "rotate"))["keys"]
    assert [key["state"] for key in keys] == ["old", "old", "in use"]


async def test_a_key_leaves_the_current_list_after_the_overlap(tmp_path, monkeypatch):
    first = SigningKey.generate("a.test")
    (tmp_path / "key").write_text(first.to_text())
    front = Front("f", "a.test", tmp_path / "key", Settings({}), Cluster("n", 1, Dialer(None)))

    def document_at(time_ms, *rotations):
        front.cluster.adopt(directory.View(rotations=directory.encode(rotations)))
        monkeypatch.setattr(keyring, "now_ms", lambda: time_ms)
        document = front.service(keyring.Keyring).published()
        assert document["signatures"]["a.test"].keys() == document["verify_keys"].keys()
        return document

    announced = document_at(10**12, Rotation("ed25519:b", b"salt"))
    assert list(announced["verify_keys"]) == [first.key_id, "ed25519:b"]
    assert front.service(Signer).key.key_id == first.key_id

    later = document_at(5000 + OVERLAP_MS, Rotation("ed25519:b", b"salt", 5000))
    assert later["verify_keys"] == {"ed25519:b": announced["verify_keys"]["ed25519:b"]}
    expired = {**announced["verify_keys"][first.key_id], "expired_ts": 5000 + OVERLAP_MS}
    assert later["old_verify_keys"] == {first.key_id: expired}
    assert front.service(Signer).key.key_id == "ed25519:b"
    ring = front.service(keyring.Keyring)
    assert ring.cached("a.test", first.key_id, 5000) == first.public_key
    assert ring.cached("a.test", first.key_id, 5001 + OVERLAP_MS) is None
