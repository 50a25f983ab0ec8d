"""Two admins, a member and a stranger neglect requests to every route outside the Matrix API.
The operator's request to it is answered.
"""

import json
from urllib.parse import quote

from cairn.api.http import ROUTES
from cairn.node.features import load_features
from tests.bridges.scripted import answering_bridge
from tests.endpoints.account_cases import operator
from tests.endpoints.world import PASSWORD
from tests.overload.test_a_crowd_on_every_route import EACH_WAY, PADDED_BYTES

BRIDGES = "/_cairn/admin/v1/bridges"
UNKNOWN = ("job_id", "number", "address", "provider", "subject")
"""Routes that take one of these are asked about something that does not exist."""
STATUSES = {
    "POST /_cairn/admin/v1/users": 201,
    "POST /_synapse/admin/v1/register": 400,  # It gets a false nonce.
    "GET /_synapse/admin/v2/rooms/{room_id}/delete_status": 404,
}


def body_for(path, values):
    user, newcomer = values["user_id"], values["user_id"].replace("@", "@new")
    bodies = {
        "/budget": {"budget_bytes": 50 * 10**9},
        "/free": {"owner": user, "dry_run": True},
        "/v1/compact": {"keep_newest": 5, "rooms": []},
        "/compact": {"keep_newest": 5},
        "/redact": {"rooms": []},
        "_notice": {"user_id": user, "content": {"msgtype": "m.text", "body": "Hello"}},
        "/bridges": answering_bridge(values["bridge_id"], values["bridge_id"]),
        "/register": dict.fromkeys(("nonce", "username", "password", "mac"), "false"),
        "/v2/rooms/{room_id}": {"purge": False},
        "/block": {"block": False},
        "/make_room_admin": {"user_id": user},
        "/suspend/{user_id}": {"suspend": False},
        "/v1/users": {"user_id": newcomer, "password": PASSWORD},
        "/reset_password/{user_id}": {"new_password": PASSWORD},
        "/admin": {"admin": False},
        "/delete_devices": {"devices": ["NONE"]},
    }
    path = path.removesuffix("/{txn_id}")
    return next((body for end, body in bodies.items() if path.endswith(end)), {})


async def request_to(world, boss, method, path):
    """About a user, a room, a file and a token of its own, which it may do away with."""
    values = world.values()
    values |= dict.fromkeys(UNKNOWN, "7") | {"name": "icon.svg", "txn_id": values["n"]}
    values |= {"medium": "email", "address": "nobody@example.org"}
    values |= {"user_id": (user := await world.newcomer()).user_id, "event_id": values["last"]}
    values["bridge_id"] = f"bridge{values['n']}"
    if "{bridge_id}" in path:
        registration = json.dumps(body_for(BRIDGES, values)).encode()
        (await world.raw(boss, "POST", BRIDGES, registration)).ok()
    if "{room_id}" in path:
        values["room_id"] = await user.create_room()
    if "{media_id}" in path:
        values["media_id"] = await world.upload(b"A file")
    if "{token}" in path:
        made = await world.raw(boss, "POST", "/_synapse/admin/v1/registration_tokens/new", b"{}")
        values["token"] = made.json()["token"]
    body = b"" if method == "GET" else json.dumps(body_for(path, values)).encode()
    target = path.format_map({name: quote(str(each), safe="") for name, each in values.items()})
    return method, target + "?before_ts=1" * path.endswith("_cache"), body


async def answer_to(world, boss, request):
    """A queue that is behind may ask for one more try."""
    response = await world.raw(boss, *request)
    return await world.raw(boss, *request) if response.status == 429 else response


async def test_trickling_bodies_unread_replies_and_hang_ups(crowd):
    load_features()
    world, wrong = crowd.world, {}
    boss = (await operator(world))["by"]
    for admin in crowd.members[:2]:
        path = f"/_synapse/admin/v1/users/{admin.user_id}/admin"
        (await world.raw(boss, "PUT", path, b'{"admin": true}')).ok()
    tokens = [*(member.access_token for member in crowd.members[:3]), "false"]
    routes = [each[:2] for each in ROUTES if not each[1].startswith(("/_matrix/", "/.well-known/"))]
    assert len(routes) > 70
    for route in routes:
        label, unread = " ".join(route), []
        method, path, body = await request_to(world, boss, *route)
        for party, token in enumerate(tokens):
            request = party, method, path, body and body.ljust(PADDED_BYTES), f"Bearer {token}"
            for _ in range(EACH_WAY):
                await crowd.send(*request, withheld=1)
                (await crowd.send(*request)).transport.close()
                unread.append(await crowd.send(*request))
        response = await answer_to(world, boss, await request_to(world, boss, *route))
        is_unknown = any(f"{{{name}}}" in label for name in UNKNOWN)
        if response.status != STATUSES.get(label, 404 if is_unknown else 200):
            wrong[label] = response.status, response.body[:200]
        if any(link.status == 500 for link in unread):
            wrong[label] = "The crowd got a 500"
    assert not wrong, "\n".join(map(str, wrong.items()))
    await crowd.check_bystanders()
    await crowd.check_afterwards()
