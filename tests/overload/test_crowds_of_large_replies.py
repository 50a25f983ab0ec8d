"""Four parties ask for far more than fits in memory, and read none of it."""

import json
import secrets

import pytest

from tests.endpoints.world import BACKED_UP_KEY
from tests.rigs.basics import q
from tests.rigs.waiting import eventually

V3 = "/_matrix/client/v3"
SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
ASKED_BYTES = 1500 << 20


async def account_data(member):
    await member.call("PUT", "user", member.user_id, "account_data", "a", body={"a": "x" * 500_000})
    return "GET", f"{V3}/user/{q(member.user_id)}/account_data/a", b""


async def key_backup(member):
    backup = {"algorithm": "a", "auth_data": {}}
    version = (await member.call("POST", "room_keys", "version", body=backup))["version"]
    path = f"/room_keys/keys?version={version}"
    key = BACKED_UP_KEY | {"session_data": {"a": "x" * 15_000}}
    sessions = {str(number): key for number in range(40)}
    (await member.request("PUT", path, {"rooms": {"!a:b": {"sessions": sessions}}})).ok()
    return "GET", V3 + path, b""


async def long_messages(member):
    room = await member.create_room()
    for _ in range(20):
        await member.send(room, {"msgtype": "m.text", "body": secrets.token_hex(30_000)})
    return "GET", f"{V3}/rooms/{q(room)}/messages?dir=b&limit=20", b""


async def room_state(member):
    room = await member.create_room()
    for number in range(20):
        await member.set_state(room, "a", {"a": secrets.token_hex(30_000)}, str(number))
    return "GET", f"{V3}/rooms/{q(room)}/state", b""


async def first_sync(member):
    for _ in range(4):
        await room_state(member)
    return "GET", f"{V3}/sync", b""


async def sliding_sync(member):
    await first_sync(member)
    wish = {"lists": {"all": {"timeline_limit": 1, "required_state": [["*", "*"]]}}}
    return "POST", SLIDING, json.dumps(wish).encode()


LARGE = [
    account_data,
    key_backup,
    long_messages,
    room_state,
    first_sync,
    sliding_sync,
]


@pytest.mark.parametrize("prepare", LARGE)
async def test_no_process_passes_its_bound(crowd, prepare):
    requests = [await prepare(member) for member in crowd.members]
    sample = await crowd.world.raw(crowd.members[0], *requests[0])
    assert sample.status == 200 and len(sample.body) > 400_000
    for party, (member, request) in enumerate(zip(crowd.members, requests, strict=True)):
        for _ in range(ASKED_BYTES // len(sample.body) // len(requests)):
            await crowd.send(party, *request, f"Bearer {member.access_token}", withheld=1)
    for link in crowd.links:
        link.transport.write(requests[0][2][-1:] or b"\n")
    await crowd.check_bystanders()
    await eventually(lambda: all(link.status or link.is_closed for link in crowd.links), 120)
    assert {link.status for link in crowd.links} <= {None, 200, 429}
    await crowd.check_afterwards()
