"""The upgrade judges again what 0.5.0 showed or hid at gaps, in a directory that 0.5.0 wrote."""

from types import SimpleNamespace

from sim.clients import Client
from sim.matrix.events import Event
from sim.target import Target
from tests.federation.test_gaps_and_cuts import forget
from tests.operations.gaps_keepsake import ARCHIVE, CASES, PEER, Peers, is_in_state, is_listed
from tests.operations.keepsake import OPTIONS
from tests.rigs.cairn import running_cairn
from tests.rigs.waiting import eventually


async def test_each_event_is_shown_or_hidden_as_it_would_be_today(unpack, tmp_path, authority):
    facts, peers = unpack(ARCHIVE, tmp_path), Peers()
    with running_cairn(tmp_path, authority, settings=peers.settings, **OPTIONS) as cairn:
        alice = Client(Target.of(cairn))
        alice.access_token = facts["token"]
        async with peers.running(cairn):
            await check_late_key(peers, alice, facts["late_key"])
            for name, case in facts["cases"].items():
                await becomes(CASES[name][1], is_listed, alice, case["room"], case["event"])
            case = facts["cases"]["late_auth_event"]
            await peers.all.link(peers.servers[PEER]).send([Event.parse(case["late"], 11)])
            await becomes(True, is_listed, alice, case["room"], case["event"])
        cairn.run("verify")
    logs = [cairn.log, *cairn.data.glob("nodes/*/process-logs/*")]
    assert "Traceback" not in "".join(log.read_text() for log in logs)


async def check_late_key(peers, alice, facts):
    room = peers.all.room(facts["room"], 11)
    for pdu in facts["pdus"]:
        room.publish(Event.parse(pdu, 11))
    parent, child = map(room.get, facts["gap"])
    forget(SimpleNamespace(room=room), parent, child, knows_state=True)
    await peers.all.link(peers.servers[PEER]).send([])
    await becomes(False, is_in_state, alice, room.id, child.id, facts["topic"])
    assert facts["topic"] in (await alice.state(room.id)).values()


async def becomes(wanted, look, *arguments):
    async def is_as_wanted():
        return await look(*arguments) == wanted

    await eventually(is_as_wanted)
