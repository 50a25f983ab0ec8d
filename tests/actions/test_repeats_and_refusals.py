"""Requests that are repeated after a lost reply, and ones that claim too much."""

import asyncio
import secrets
from collections import defaultdict
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from cairn.protocol.errors import MatrixError
from cairn.protocol.versions import room_version
from cairn.rooms.actions import aliases, founding
from cairn.runtime.errors import Unavailable
from cairn.services.rooms.creation import start_room
from cairn.services.rooms.upgrade import upgrade_room
from tests.accounts.test_joins_that_overlap_changes import ADA, PUBLIC, Front
from tests.actions.test_room_actions import outcome
from tests.rigs.local import LocalCluster

HALL = "#hall:cairn.test"


@pytest.fixture
async def front(tmp_path, monkeypatch):
    unpaced = SimpleNamespace(lanes=defaultdict(AsyncMock))
    monkeypatch.setattr("cairn.services.rooms.upgrade.Pacing", lambda _: unpaced)
    async with LocalCluster(tmp_path) as local:
        yield Front(local)


def make_hall(front, creator=ADA):
    return start_room(front, creator, room_version("11"), {}, PUBLIC, HALL)


async def die():
    raise Unavailable("The front has died")


async def test_a_repeat_takes_the_alias_from_a_half_made_room(front):
    front.before[aliases.furnish_room] = die
    with pytest.raises(Unavailable):
        await make_hall(front)
    with pytest.raises(MatrixError, match="is taken"):
        await make_hall(front, "@eve:cairn.test")
    assert await make_hall(front) == (await front.call(aliases.read_alias, HALL)).room_id
    with pytest.raises(MatrixError, match="is taken"):
        await make_hall(front)


async def test_of_two_attempts_at_once_only_one_gets_the_alias(front):
    front.before[aliases.furnish_room] = lambda: make_hall(front)
    with pytest.raises(MatrixError, match="is taken"):
        await make_hall(front)


@pytest.mark.parametrize("fault", ["after the tombstone", "overtaken"])
async def test_a_repeated_upgrade_gives_one_replacement(front, fault):
    def upgrade(version="12"):
        return upgrade_room(front, ADA, old, room_version(version), [])

    old = await make_hall(front)
    if fault == "overtaken":
        front.before[founding.retire_room] = upgrade
    else:
        front.before[aliases.aliases_of] = die
        with pytest.raises(Unavailable):
            await upgrade()
    new = await upgrade()
    assert (await front.call(founding.legacy_of, old, ADA)).replacement == new
    assert (await front.call(aliases.read_alias, HALL)).room_id == new == await upgrade()
    with pytest.raises(MatrixError, match="has been replaced"):
        await upgrade("11")


async def test_a_kick_or_an_unban_may_be_repeated_but_not_confused(users):
    async def status(action, target):
        return (await outcome(ada, "POST", "rooms", room, action, body={"user_id": target}))[0]

    ada, bob, eve = users
    await bob.join(room := await ada.create_room())
    steps = ["kick", "kick", "unban", "ban", "unban", "unban", "kick"]
    got = [await status(step, bob.user_id) for step in steps]
    assert got == [200, 200, 403, 200, 200, 200, 403]
    assert await status("kick", eve.user_id) == 403
    assert await status("unban", ada.user_id) == 403
    assert room in (await ada.call("GET", "joined_rooms"))["joined_rooms"]


async def test_a_new_room_advertises_only_its_own_alias(users, cairn):
    async def create(content):
        state = [{"type": "m.room.canonical_alias", "content": content}]
        wish = {"room_alias_name": own, "initial_state": state}
        return await outcome(users[1], "POST", "createRoom", body=wish)

    own, other = secrets.token_hex(6), secrets.token_hex(6)
    await users[0].create_room(room_alias_name=other)
    taken = f"#{other}:{cairn.server_name}"
    refusals = await asyncio.gather(create({"alias": taken}), create({"alt_aliases": [taken]}))
    assert refusals == [(400, "M_BAD_ALIAS")] * 2
    assert await create({"alias": f"#{own}:{cairn.server_name}"}) == (200, None)


async def test_an_upgrade_keeps_encryption_whose_event_was_redacted(users):
    ada = users[0]
    room, key = await ada.create_room(), ("state", "m.room.encryption", "")
    sent = await ada.call("PUT", "rooms", room, *key, body=founding.MEGOLM)
    await ada.call("PUT", "rooms", room, "redact", sent["event_id"], "1", body={})
    reply = await ada.call("POST", "rooms", room, "upgrade", body={"new_version": "12"})
    assert await ada.call("GET", "rooms", reply["replacement_room"], *key) == founding.MEGOLM


async def test_an_invite_to_a_space_does_not_show_its_members_rooms(users, ask):
    async def status():
        return (await ask(bob.access_token, f"/_matrix/client/v1/rooms/{room}/hierarchy")).status

    ada, bob, _ = users
    space = await ada.create_room(preset="private_chat", invite=[bob.user_id])
    rules = {"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": space}]}
    room = await ada.create_room(initial_state=[{"type": "m.room.join_rules", "content": rules}])
    assert await status() == 403
    await bob.join(space)
    assert await status() == 200
