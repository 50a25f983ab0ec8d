"""Twelve members each fill their key backup to its limit. In the control, one does."""

import os

from tests.rigs.basics import b64, q, until
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import Member

KEY = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True}


@known_bug("members-quotas-add-up")
def test_key_backups_cost_a_bystander_no_message(start_cairn):
    server = start_cairn(budget="30MB", shards=2, settings={"history.min_age": "0s"})
    ada = Member(server, "ada")
    room = ada.room()
    first, *_ = [ada.say(room, b64(os.urandom(20_000))) for _ in range(50)]
    for number in range(1 if CONTROL else 12):
        member = Member(server, f"member{number}")
        member.ask("POST", "/room_keys/version", {"algorithm": "x", "auth_data": {}})
        keys = {str(n): KEY | {"session_data": {"a": b64(os.urandom(7000))}} for n in range(100)}
        if member.ask("PUT", f"/room_keys/keys/{q(room)}?version=1", {"sessions": keys})[0] != 200:
            break
    bug_unless(
        not until(lambda: ada.ask("GET", f"/rooms/{q(room)}/event/{q(first)}")[0] == 404, 30)
    )
