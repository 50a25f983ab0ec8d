"""Other servers get what Synapse owed them, and nothing that they have had."""

import asyncio
import json

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.move.moving_rig import tracebacks
from tests.rigs.members import PASSWORD, text
from tests.rigs.moving_in import OldServer, both_ways
from tests.rigs.waiting import eventually


def bodies(server):
    return [pdu["content"].get("body") for pdu in server.pdus]


def edus(server, kind):
    return [edu["content"] for edu in server.edus if edu["edu_type"] == kind]


@both_ways
async def test_what_was_owed_or_acknowledged_arrives_after_the_cutover(world, way):
    synapse = await asyncio.to_thread(OldServer(world).start)
    target = Target.of(synapse)
    ada = await Client(target).register("ada", PASSWORD)
    room_id = await ada.create_room(room_version="11")
    with Federation(world.authority.issue(), target) as federation:
        present, away, dead = servers = [await federation.add_server() for _ in range(3)]
        for server in servers:
            room = await federation.link(server).join(room_id, server.user("pat"))
        await ada.send(room_id, text("to all"))
        await asyncio.to_thread(
            synapse.await_no_rows,
            """destinations WHERE last_successful_stream_ordering
            IS DISTINCT FROM (SELECT max(stream_ordering) FROM events)""",
        )
        await asyncio.to_thread(synapse.copy_so_far, way)
        federation.kill(away)
        federation.kill(dead)
        missed = [f"missed {number}" for number in range(40)]
        for body in missed:
            await ada.send(room_id, text(body))
        nudge = {"messages": {away.user("pat"): {"PHONE": {"n": 1}}}}
        await ada.call("PUT", "sendToDevice", "test.nudge", "1", body=nudge)
        await Client(target).login("ada", PASSWORD)
        await eventually(lambda: edus(present, "m.device_list_update"))
        await asyncio.to_thread(
            synapse.await_no_rows,
            f"""destinations WHERE destination = '{present.name}' AND
            last_successful_stream_ordering < (SELECT max(stream_ordering) FROM events)""",
        )
        content = {"sender": present.user("pat"), "type": "test.once", "message_id": "1"}
        content["messages"] = {ada.user_id: {ada.device_id: {}}}
        repeated = {"edu_type": "m.direct_to_device", "content": content}
        await federation.link(present).send([], [repeated])
        await asyncio.to_thread(synapse.retire)

        # Only Synapse has the key that verifies this one.
        staged = room.add(dead.signer, dead.user("pat"), "m.room.message", text("staged"))
        synapse.sql(
            "INSERT INTO federation_inbound_events_staging VALUES (%s, %s, %s, 1, %s, '{}')",
            *(dead.name, room_id, staged.id, json.dumps(staged.pdu)),
        )
        await federation.revive(away)
        for server in servers:
            server.pdus.clear()
            server.edus.clear()
        federation.commons.requests.clear()

        cairn = await asyncio.to_thread(synapse.yield_ports if way == "live" else synapse.standby)
        await asyncio.to_thread(cairn.must, "move", "start", "--from-synapse", synapse.config_file)
        await asyncio.to_thread(cairn.must, "move", "cutover", "--rehearse")
        assert not federation.commons.requests
        assert not (cairn.data / "secrets" / "signing.key").exists()
        await asyncio.to_thread(cairn.must, "move", "cutover")

        await ada.wait_for_event(room_id, staged.id)
        await eventually(lambda: set(missed) <= set(bodies(away)), 90)
        assert set(bodies(away)) - {"staged"} == set(missed)
        [message] = edus(away, "m.direct_to_device")
        assert message["messages"] == nudge["messages"]
        [update] = await eventually(lambda: edus(away, "m.device_list_update"))
        assert (update["user_id"], update["prev_id"]) == (ada.user_id, [])
        await ada.send(room_id, text("on Cairn"))
        await eventually(lambda: "on Cairn" in bodies(present) and "on Cairn" in bodies(away))
        assert bodies(present) == ["on Cairn"]

        await federation.link(present).send([], [repeated])
        assert [each["type"] for each in (await ada.sync(0))["to_device"]["events"]] == [
            "test.once"
        ]
        assert not federation.commons.faults
    assert not tracebacks(cairn)
