"""Beside a Synapse with its default limits on federation."""

import asyncio

import pytest

from sim.servers.synapse import Synapse
from sim.target import Target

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
