"""What one party tries costs no other anything, and shows nothing about them."""

import http.client
import json
from contextlib import closing

from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.basics import SETTINGS, until
from tests.rigs.members import PASSWORD, proof


def sign_in_from(server, address, name, password):
    with closing(http.client.HTTPConnection("127.0.0.1", server.port, timeout=60)) as link:
        body, headers = json.dumps(proof(name, password)), {"X-Forwarded-For": address}
        link.request("POST", "/_matrix/client/v3/login", body, headers)
        return link.getresponse().status


def test_neither_a_stranger_nor_a_thief_locks_a_member_out(start_cairn):
    server = start_cairn(settings=SETTINGS | {"limits.rate": "true"})
    thief = (member := newcomer(server)).another_device()
    home, guess = "192.0.2.1", {"auth": proof(member.name, "wrong")}
    assert sign_in_from(server, home, member.name, PASSWORD) == 200
    assert until(lambda: sign_in_from(server, "192.0.2.66", member.name, "wrong") == 429)
    assert until(lambda: thief.ask("DELETE", f"/devices/{member.device}", guess)[0] == 429)
    assert member.ask("DELETE", f"/devices/{thief.device}", {"auth": member.proof})[0] == 200
    assert sign_in_from(server, home, member.name, PASSWORD) == 200
    assert until(lambda: sign_in_from(server, home, member.name, "wrong") == 429)


def test_the_right_password_works_from_a_new_address(start_cairn):
    member = newcomer(server := start_cairn(settings=SETTINGS | {"limits.rate": "true"}))
    assert until(lambda: sign_in_from(server, "192.0.2.66", member.name, "wrong") == 429)
    tries = [sign_in_from(server, "192.0.2.1", member.name, each) for each in ("typo", PASSWORD)]
    assert tries == [403, 200]


def test_a_confirmation_does_not_show_who_has_an_address(cairn):
    member, other = newcomer(cairn), newcomer(cairn)
    taken, free = ({"medium": "email", "address": f"{name}@mail.test"} for name in "ab")
    Operator(cairn).ok("PUT", f"{ADMIN}/v2/users/{other.id}", {"threepids": [taken]})

    def answer(asker, address):
        auth = asker.proof | {"identifier": {"type": "m.id.thirdparty"} | address}
        return asker.ask("DELETE", f"/devices/{asker.device}", {"auth": auth})

    assert answer(member, taken) == answer(member, free)
    assert answer(other, taken)[0] == 200
