"""Four parties crowd every route that asks another server, and those servers never answer."""

import asyncio
import json

from tests.overload.crowds import PARTIES
from tests.rigs.basics import q
from tests.rigs.waiting import eventually

EACH, PADDED_BYTES = 25, 9000
V1, V3 = "/_matrix/client/v1", "/_matrix/client/v3"


def requests_about(server, room, n):
    user, alias, far = f"@u{n}:{server}", f"#a{n}:{server}", q(f"!r{n}:{server}")
    yield "GET", f"{V3}/profile/{q(user)}", None
    yield "GET", f"{V3}/directory/room/{q(alias)}", None
    yield "GET", f"{V3}/publicRooms?server={server}", None
    yield "GET", f"{V1}/room_summary/{far}?via={server}", None
    yield "GET", f"{V1}/media/download/{server}/f{n}", None
    yield "GET", f"{V1}/media/thumbnail/{server}/p{n}?width=9&height=9", None
    yield "GET", f"{V1}/media/preview_url?url={q(f'https://{server}/{n}')}", None
    yield "GET", f"/_matrix/key/v2/query/{server}", None
    yield "POST", f"{V3}/publicRooms?server={server}", {}
    yield "POST", f"{V3}/keys/query", {"device_keys": {user: []}}
    yield "POST", f"{V3}/keys/claim", {"one_time_keys": {user: {"D": "signed_curve25519"}}}
    yield "POST", f"{V3}/join/{q(alias)}", {}
    yield "POST", f"{V3}/join/{far}?via={server}", {}
    yield "POST", f"{V3}/knock/{q(f'!k{n}:{server}')}?via={server}", {}
    yield "POST", f"{V3}/rooms/{q(room)}/invite", {"user_id": user}
    yield "POST", f"{V3}/createRoom", {"invite": [user]}
    yield "PUT", f"{V3}/rooms/{q(room)}/state/m.room.canonical_alias", {"alias": alias}
    yield "PUT", f"{V3}/sendToDevice/m.room_key/{n}", {"messages": {user: {"D": {}}}}


async def test_bystanders_are_served_and_nothing_stays_held(crowd):
    world, callers = crowd.world, []
    silent = [
        await asyncio.start_server(lambda _, caller: callers.append(caller), "127.0.0.1", 0)
        for _ in range(PARTIES)
    ]
    for party, (member, listener) in enumerate(zip(crowd.members, silent, strict=True)):
        room, server = (
            await member.create_room(),
            f"127.0.0.1:{listener.sockets[0].getsockname()[1]}",
        )
        unproved = f'X-Matrix origin="{server}",key="ed25519:a",sig="{"A" * 86}"'
        for number in range(EACH):
            for method, path, wish in requests_about(server, room, number):
                body = b"" if wish is None else json.dumps(wish).encode().ljust(PADDED_BYTES)
                await crowd.send(party, method, path, body, f"Bearer {member.access_token}")
            await crowd.send(party, "PUT", "/_matrix/federation/v1/send/1", b"{}", unproved)
    await eventually(lambda: len(callers) >= 16 * PARTIES, 60)

    await crowd.check_bystanders()
    link = q(f"https://{world.peer.name}/_matrix/federation/v1/version")
    (await world.raw(world.ada, "GET", f"{V1}/media/preview_url?url={link}", b"")).ok()
    absent = await world.raw(world.ada, "GET", f"{V1}/media/download/{world.peer.name}/a", b"")
    assert absent.status == 404
    await world.bob.join(await world.ada.create_room(invite=[world.bob.user_id]))
    assert 500 not in {each.status for each in crowd.links}

    crowd.hang_up()
    for each in silent + callers:
        each.close()
    await crowd.check_afterwards()
