"""A large directory of each format, whose server was killed under load, opens whole."""

import asyncio

import pytest

from sim.clients import Client
from sim.target import Target
from tests.operations import busy_keepsake as made
from tests.operations.keepsake import SERVER, Member, observe
from tests.operations.keepsake_peer import BOB, QUEUED, Peer
from tests.rigs.cairn import running_cairn
from tests.rigs.waiting import eventually

ARCHIVES = sorted(made.BUSY_KEEPSAKES.glob("*.tar.xz"))
CAROL = f"@carol:{SERVER}"


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_nothing_that_was_acknowledged_or_owed_is_lost(archive, unpack, tmp_path, authority):
    facts, peer = unpack(archive, tmp_path), Peer()
    assert (tmp_path / "data/nodes/node1/log/log.sqlite").stat().st_size > made.LOG_BYTES
    with running_cairn(tmp_path, authority, settings=peer.settings, **made.OPTIONS) as cairn:
        asyncio.run(check_the_load(cairn, peer, facts["busy"]))
        assert observe(cairn, facts["handles"]) == facts["observed"]
        carol = Member(cairn, "carol", facts["busy"]["token"])
        for number, uri in enumerate(facts["busy"]["files"]):
            path = uri.replace("mxc://", "/_matrix/client/v1/media/download/")
            assert carol.ask("GET", path).body == made.file_content(number)
        cairn.run("verify")
    assert "Traceback" not in cairn.log.read_text()


async def check_the_load(cairn, peer, busy):
    carol, owed = Client(Target.of(cairn)), busy["owed"]
    carol.access_token = busy["token"]
    async with peer.running(cairn, owed["rooms"]):
        await peer.link.send([])
        for writer, (room_id, said) in enumerate(busy["said"].items()):
            found = [e for e in await carol.history(room_id) if e["type"] == "m.room.message"]
            assert [event["event_id"] for event in found[: len(said)]] == said
            assert {event["content"]["body"] for event in found} == {made.long_text(writer)}
            again = await carol.send(
                room_id, found[0]["content"], transaction_id=f"n{len(found) - 1}"
            )
            assert again == found[-1]["event_id"]
        await check_the_queues(carol, peer, owed)
        for name in ("declined", "failed") if "handshakes" in owed else ():
            room_id = owed["handshakes"][name]
            await eventually(lambda room_id=room_id: peer.membership(room_id, CAROL) == "leave", 90)


async def check_the_queues(carol, peer, owed):
    def edus(kind):
        return [edu["content"] for edu in peer.server.edus if edu["edu_type"] == kind]

    def numbers():
        return [edu["messages"][BOB]["PHONE"]["number"] for edu in edus("m.direct_to_device")]

    await eventually(lambda: peer.room(owed["room"]).events.keys() >= set(owed["events"]), 90)
    await eventually(lambda: QUEUED - 1 in numbers())
    assert list(dict.fromkeys(numbers())) == list(range(QUEUED))
    await eventually(lambda: any("keys" in edu for edu in edus("m.device_list_update")))
    for event_id in owed["inbound"]:
        await carol.wait_for_event(owed["room"], event_id, 90)
