"""Four parties neglect requests to every route. A bystander's request to it is answered."""

from urllib.parse import quote

from sim.matrix.signing import canonical
from tests.endpoints.cases import FEDERATION
from tests.endpoints.measure import CASES
from tests.overload.crowds import PARTIES

EACH_WAY, PADDED_BYTES = 3, 9000


async def request_of(world, case, member, peer):
    """The case's request, as a party makes it. Sign-on's forms come with no fields."""
    method, path, body, by = await case.parts(world)
    if path.startswith(FEDERATION):
        body = b"" if body is None else canonical(body)
        return (
            method,
            path,
            body,
            peer.signer.authorization(method, path, world.names["server"], body),
        )
    if by is world.ada:
        by = member
        for own in ("/user/", "/profile/", "/presence/", "/typing/"):
            path = path.replace(*(own + quote(who.user_id, safe="") for who in (world.ada, by)))
    return method, path, body, f"Bearer {by.access_token}"


async def test_trickling_bodies_unread_replies_and_hang_ups(crowd):
    world, refused = crowd.world, {}
    peers = [await world.peers.add_server() for _ in range(PARTIES)]
    for peer in peers:
        await world.peers.link(peer).join(world.room.id, peer.user("one"))
    for case in CASES:
        unread = []
        for party, names in enumerate(zip(crowd.members, peers, strict=True)):
            method, path, body, authorisation = await request_of(world, case, *names)
            request = party, method, path, body and body.ljust(PADDED_BYTES), authorisation
            for _ in range(EACH_WAY):
                await crowd.send(*request, withheld=1)
                (await crowd.send(*request)).transport.close()
                unread.append(await crowd.send(*request))
        response = await (await case.ready(world))
        if response.status != case.status:
            refused[case.label] = response.body[:200]
        if any(link.status == 500 for link in unread):
            refused[case.label] = "The crowd got a 500"
    assert refused == {}
    await crowd.check_bystanders()
    await crowd.check_afterwards()
