"""What had expired on Synapse has no text after the move, whoever offers it again."""

import asyncio

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.importing.test_rooms_move_in import MESSAGE
from tests.move.moving_rig import tracebacks
from tests.rigs.members import text
from tests.rigs.moving_in import OldServer, both_ways

HOUR_MS = 3_600_000
DUE, RETENTION = "org.matrix.self_destruct_after", "m.room.retention"


@both_ways
async def test_an_expired_message_stays_empty(world, way):
    retention = {"enabled": True, "default_policy": {"max_lifetime": "1h"}}
    synapse = OldServer(world, enable_ephemeral_messages=True, retention=retention)
    ada = await Client(target := Target.of(await asyncio.to_thread(synapse.start))).register("ada")
    room_id = await ada.create_room(room_version="11")
    with Federation(world.authority.issue(), target) as federation:
        link = federation.link(remote := await federation.add_server())
        room = await link.join(room_id, pat := remote.user("pat"))

        async def say(content, **more):
            room.publish(event := room.build(remote.signer, pat, MESSAGE, content, **more))
            await link.send([event])
            return event

        kept = await say(text("kept"))
        now_ms = kept.pdu["origin_server_ts"]
        old = await say(text("old"), timestamp_ms=now_ms - 2 * HOUR_MS)
        overdue = await say(text("overdue") | {DUE: now_ms + HOUR_MS})
        await ada.wait_for_event(room_id, overdue.id)
        # A policy that is lifted before the cutover takes nothing.
        await ada.set_state(room_id, RETENTION, {"max_lifetime": 1})
        await asyncio.to_thread(synapse.copy_so_far, way)
        await ada.set_state(room_id, RETENTION, {})
        burnt = await say(text("burnt") | {DUE: 1})
        await ada.wait_for_event(room_id, burnt.id)
        await asyncio.to_thread(synapse.await_no_rows, "event_json WHERE json ~ 'burnt'")
        synapse.sql("UPDATE event_expiry SET expiry_ts = 1")  # As if while Synapse was stopped.

        cairn = await asyncio.to_thread(synapse.move, "retention", "expiring-events")
        await link.send([old, overdue, burnt])
        purged = await say(text("purged"), timestamp_ms=now_ms - 2 * HOUR_MS)
        await ada.wait_for_event(room_id, (new := await say(text("new"))).id)
        seen = {}
        for event in (kept, old, overdue, burnt, purged, new):
            shown = await ada.call("GET", "rooms", room_id, "event", event.id)
            seen[event.pdu["content"]["body"]] = shown["content"]
        assert seen == {body: {} for body in seen} | {"kept": text("kept"), "new": text("new")}
    await asyncio.to_thread(cairn.must, "verify")
    assert not tracebacks(cairn)
