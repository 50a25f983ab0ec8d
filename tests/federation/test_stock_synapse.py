"""Beside a Synapse with its default limits on federation."""

import asyncio
from itertools import count

import pytest

from sim.servers.synapse import Synapse
from sim.target import Target
from tests.federation.scenes import outbound_log_is_trimmed, text
from tests.node.notes import status_when
from tests.rigs.waiting import eventually

BURST = 150


@pytest.fixture(scope="module")
def stock(tmp_path_factory, authority):
    with Synapse(
        tmp_path_factory.mktemp("synapse"), authority, config={"rc_federation": {}}
    ) as server:
        yield server


async def test_a_burst_of_key_queries_gets_every_answer(cairn, stock, new_user):
    alice, bob = await new_user(cairn), await new_user(stock)
    keys = {"user_id": bob.user_id, "device_id": bob.device_id, "algorithms": [], "keys": {}}
    await bob.call("POST", "keys", "upload", body={"device_keys": keys | {"signatures": {}}})
    same, different = (
        [[bob.user_id]] * BURST,
        [[bob.user_id, f"@{n}{bob.user_id[1:]}"] for n in range(BURST)],
    )
    for questions in (same, different):
        bodies = [{"device_keys": {user: [] for user in users}} for users in questions]
        answers = await asyncio.gather(
            *[alice.call("POST", "keys", "query", body=b) for b in bodies]
        )
        assert [answer["failures"] for answer in answers] == [{}] * BURST
        assert all(bob.device_id in answer["device_keys"][bob.user_id] for answer in answers)


async def test_a_burst_of_downloads_gets_every_file(cairn, stock, new_user):
    alice, bob = await new_user(cairn), await new_user(stock)
    ours, theirs = Target.of(cairn).connect(), Target.of(stock).connect()
    files, paths = [b"%d" % number for number in range(BURST)], []
    for file in files:
        upload = theirs.request(
            "POST", "/_matrix/media/v3/upload", file, f"Bearer {bob.access_token}"
        )
        name = (await upload).ok()["content_uri"].removeprefix("mxc://")
        paths.append(f"/_matrix/client/v1/media/download/{name}")
    downloads = [ours.request("GET", path, b"", f"Bearer {alice.access_token}") for path in paths]
    assert [answer.body for answer in await asyncio.gather(*downloads)] == files
    ours.close()
    theirs.close()


async def test_what_happened_while_synapse_was_written_off_takes_effect(
    start_cairn, start_synapse, new_user
):
    cairn = start_cairn(settings={"federation.patience": "1s"})
    synapse = start_synapse(config={"rc_federation": {}})
    alice, bob, dan = await new_user(cairn), await new_user(synapse), await new_user(synapse)
    stays, bans, invites = [await alice.create_room() for _ in range(3)]
    for room_id in (stays, bans):
        (await bob.request("POST", f"/join/{room_id}?via={cairn.server_name}", {})).ok()
        await bob.call("GET", "rooms", room_id, "state")  # This waits for the whole state.
    for user in (bob, dan):
        await alice.invite(invites, user.user_id)
    secret = await alice.send(stays, text("secret"))
    await bob.wait_for_event(stays, secret)
    await asyncio.to_thread(synapse.stop)

    for room_id in (stays, bans):
        for number in range(15):
            await alice.send(room_id, text(number))
    await alice.call("POST", "rooms", invites, "kick", body={"user_id": bob.user_id})
    await status_when(cairn, lambda status: (status["federation"] or {}).get("absent_servers"), 30)
    await alice.call("POST", "rooms", invites, "kick", body={"user_id": dan.user_id})
    await alice.call("POST", "rooms", bans, "ban", body={"user_id": bob.user_id})
    await alice.call("PUT", "rooms", stays, "redact", secret, "1", body={})
    for room_id in (stays, bans):
        for number in range(30):
            await alice.send(room_id, text(number))
    await outbound_log_is_trimmed(cairn)
    await asyncio.to_thread(cairn.run, "compact", "--keep-newest", "0")

    await asyncio.to_thread(synapse.start)
    await bob.send(stays, text("back"))

    timeouts = count()  # Synapse would answer an equal request from its cache.

    async def is_up_to_date():
        bob.since = dan.since = None
        rooms = [(await user.sync(next(timeouts))).get("rooms", {}) for user in (bob, dan)]
        is_redacted = not (await bob.call("GET", "rooms", stays, "event", secret))["content"]
        is_invited = any(each.get("invite") for each in rooms)
        return is_redacted and not is_invited and [*rooms[0]["join"]] == [stays]

    await eventually(is_up_to_date)
