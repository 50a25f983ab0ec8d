"""matrix-js-sdk and matrix-nio, on Cairn and on Synapse, share one encrypted room."""

import asyncio

from tests.move.moving_rig import in_thread, move, start_pair, tracebacks
from tests.real_clients.conversation import Conversation
from tests.real_clients.people import register


async def test_encryption_survives_a_kill_a_compaction_and_a_move(
    start_cairn, start_synapse, sign_in
):
    (old, new), synapse = await asyncio.gather(
        start_pair(start_cairn, {"nodes": 3, "shards": 6}, {"nodes": 3, "engine": "sqlite"}),
        in_thread(start_synapse),
    )
    people = [
        ("js", old, "ada"),
        ("nio", old, "bob"),
        ("js", synapse, "cy"),
        ("nio", synapse, "di"),
    ]
    user_ids = [await register(server, name) for _, server, name in people]
    devices = await asyncio.gather(*[sign_in(k, s.client_url, name) for k, s, name in people])
    ada, bob, cy, _ = devices
    recovery_key = await ada.set_up_recovery()
    room_id = await ada.create_encrypted_room("Committee", user_ids[1:])
    for device in devices[1:]:
        await device.accept_invitation(room_id)
    talk = Conversation(room_id, devices)
    first_texts, _ = await talk.go_round("at the start")

    victim = (await in_thread(old.nodes))[1]
    await in_thread(old.kill, victim)
    await talk.go_round("as a node dies")
    second_bob = await sign_in("nio", old.client_url, "bob")
    devices += [second_bob, await sign_in("nio", synapse.client_url, "di")]
    kept = [await talk.go_round("with a node down and two new devices")]
    await in_thread(old.restart, victim)

    await in_thread(old.run, "compact", "--keep-newest", str(2 * len(devices)))
    kept.append(await talk.go_round("after a compaction"))

    await move(old, "start", "--to", new.data)
    _, during = await asyncio.gather(move(old, "cutover"), talk.go_round("during the cutover"))
    kept.append(during)
    for device in (ada, bob, second_bob):
        await device.use_server(new.client_url)

    backed_up = await ada.await_backup()
    second_ada = await sign_in("js", new.client_url, "ada")
    assert await second_ada.recover(recovery_key) == backed_up >= 2 * (4 + 4 + 6 + 6 + 6)
    history = await second_ada.scroll_back(room_id)
    assert history[0][2].startswith("Earlier messages were removed")
    assert not first_texts.keys() & {event_id for event_id, _, _ in history}
    for texts, files in kept:
        await talk.check(second_ada, texts, files)
    await cy.await_cross_signed(*second_ada.address)

    devices.append(second_ada)
    await talk.go_round("on the new cluster")
    await in_thread(new.run, "verify", "--against", synapse.server_name)
    assert not tracebacks(old, new)
