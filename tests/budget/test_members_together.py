"""Many members at their limits cost a bystander nothing, on a running server."""

import os
from functools import partial

import pytest

from tests.rigs.basics import b64, q, until
from tests.rigs.members import Member

KEY = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True}
LATE_CUT_S = 30
"""How long a wrong cut is given to show. No condition says that none will come."""


@pytest.mark.parametrize("engine", ["rocksdb", "sqlite"])
def test_key_backups_cost_a_bystander_no_message(start_cairn, engine):
    settings = {"history.min_age": "0s"}
    server = start_cairn(budget="30MB", shards=2, engine=engine, settings=settings)
    ada = Member(server, "ada")
    room = ada.room()
    first, *_ = [ada.say(room, b64(os.urandom(20_000))) for _ in range(50)]
    holders = []
    for number in range(12):
        member = Member(server, f"member{number}")
        member.ok("POST", "/room_keys/version", {"algorithm": "x", "auth_data": {}})
        keys = {str(n): KEY | {"session_data": {"a": b64(os.urandom(7000))}} for n in range(100)}
        if member.ask("PUT", f"/room_keys/keys/{q(room)}?version=1", {"sessions": keys})[0] == 200:
            holders.append(member.id)
    assert not until(lambda: not ada.sees(room, first), LATE_CUT_S)
    ada.upload_keys().say(room)
    assert server.disk_bytes() < 30_000_000
    assert next(iter(server.report("budget", "owners")["accounts"]["owners"])) in holders
    assert "key backups" in "".join(server.report("budget", "show")["warnings"])


@pytest.mark.parametrize("engine", ["rocksdb", "sqlite"])
def test_an_empty_server_takes_each_members_key_backup(start_cairn, engine):
    server = start_cairn(budget="100MB", shards=2, engine=engine)
    for number in range(8):
        member = Member(server, f"member{number}")
        member.ok("POST", "/room_keys/version", {"algorithm": "x", "auth_data": {}})
        keys = {str(n): KEY | {"session_data": {"a": b64(os.urandom(1500))}} for n in range(400)}
        upload = partial(member.ask, "PUT", "/room_keys/keys/!a:b?version=1", {"sessions": keys})
        assert until(lambda upload=upload: upload()[0] == 200, 60, 1)
