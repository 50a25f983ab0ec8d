"""A quarantine hides copies for just as long as it lasts."""

import json

from tests.moderation.moderating import ADMIN, Operator, newcomer
from tests.rigs.web import raw


def upload(member, data):
    reply = raw(member.server.port, "POST", "/_matrix/media/v3/upload", data, member.headers)[1]
    return json.loads(reply)["content_uri"].removeprefix("mxc://")


def status_of(member, medium):
    path = f"/_matrix/client/v1/media/download/{medium}"
    return raw(member.server.port, "GET", path, None, member.headers)[0]


def test_copies_are_hidden_from_the_first_fetch_until_the_last_lifting(world):
    home, away = world.cairn(), world.cairn()
    world.start()
    operator, member = Operator(home), newcomer(home)
    one, two, copy = (upload(each, b"abuse") for each in (member, member, newcomer(away)))
    for medium in one, two:
        operator.ok("POST", f"{ADMIN}/v1/media/quarantine/{medium}", {})
    operator.ok("DELETE", f"{ADMIN}/v1/media/{two}")
    statuses = [status_of(member, copy)]
    for medium in one, two:
        operator.ok("POST", f"{ADMIN}/v1/media/unquarantine/{medium}", {})
        statuses.append(status_of(member, copy))
    assert statuses == [404, 404, 200]
