import asyncio

import pytest

from sim.clients import Client
from sim.target import Target


@pytest.mark.parametrize("victim", range(3))
async def test_an_upload_waits_for_the_lender_and_is_not_told_that_space_is_short(
    start_cairn, victim
):
    server = start_cairn(nodes=3, shards=6)
    target = Target.of(server)
    members = [await Client(target).register(f"member{n}") for n in range(6)]

    async def upload(member):
        http, bearer = target.connect(0), f"Bearer {member.access_token}"
        return (await http.request("POST", "/_matrix/media/v3/upload", b"a file", bearer)).status

    await asyncio.to_thread(server.kill, server.nodes()[victim])
    await asyncio.sleep(0.2)
    assert await asyncio.gather(*map(upload, members)) == [200] * 6
