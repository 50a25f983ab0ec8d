"""An unmodified Synapse and matrix-js-sdk go on with a server that was restored."""

import asyncio

import pytest

from sim.clients import Client
from sim.target import Target
from tests.backup.backup_rig import back_up, restored, say
from tests.move.moving_rig import in_thread, tracebacks
from tests.real_clients.conversation import Conversation
from tests.real_clients.people import register
from tests.rigs.waiting import eventually


@pytest.mark.parametrize(
    "options", [{}, {"pendingEventOrdering": "detached"}], ids=["default", "detached"]
)
async def test_synapse_and_a_real_client_go_on(
    start_cairn, start_synapse, sign_in, tmp_path, options
):
    old, synapse = await asyncio.gather(
        in_thread(start_cairn, nodes=3, shards=6), in_thread(start_synapse)
    )
    user_ids = [await register(old, "ada"), await register(synapse, "cy")]
    ada, cy = devices = await asyncio.gather(
        sign_in("js", old.client_url, "ada", None, options), sign_in("js", synapse.client_url, "cy")
    )
    secret_room = await ada.create_encrypted_room("Committee", user_ids[1:])
    await cy.accept_invitation(secret_room)
    talk = Conversation(secret_room, devices)
    bob, di = [await Client(Target.of(s)).register(n) for s, n in ((old, "bob"), (synapse, "di"))]
    hall = await bob.create_room(room_alias_name="hall")
    await di.join(f"#hall:{old.server_name}")
    said = []

    async def chatter():
        while True:
            said.extend([await say(bob, hall, "here"), await say(di, hall, "there")])

    load = asyncio.create_task(chatter())
    rounds = [await talk.go_round("before the backup")]
    await back_up(old, tmp_path / "backups")
    rounds.append(await talk.go_round("in the lost future"))
    load.cancel()
    said.append(last_own := await say(bob, hall, "last"))
    await di.wait_for_event(hall, last_own)
    await in_thread(old.stop)
    bob.close()

    async with restored(old, tmp_path / "backups", tmp_path / "new", engine="sqlite") as new:
        await bob.wait_for_event(hall, last_own)

        async def has_all(member):
            return set(said) <= {event["event_id"] for event in await member.history(hall)}

        await eventually(lambda: has_all(bob))
        said += [await say(bob, hall, "back"), await say(di, hall, "welcome")]
        for member in (bob, di):
            await eventually(lambda member=member: has_all(member))
        if not options:
            # By default the SDK hides what precedes its own message in a limited timeline.
            await cy.drop_room_key(secret_room)
            await talk.check(ada, {await cy.say(secret_room, "back?"): "back?"}, {})
        await talk.go_round("after the restore")
        for texts, _ in rounds:
            for device in devices:
                await talk.check(device, texts, {})
        assert await bob.state(hall) == await di.state(hall)
        await in_thread(new.run, "verify", "--against", synapse.server_name)
        assert not tracebacks(new)
