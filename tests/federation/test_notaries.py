from types import SimpleNamespace

import pytest

from cairn.federation.errors import Unreachable
from cairn.federation.keyring import Keyring
from cairn.federation.settings import FederationSettings
from cairn.protocol.signing import SigningKey, encode_base64, sign_json
from cairn.runtime.clock import now_ms
from sim.matrix.signing import Signer
from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.dead_servers import MEMBER, OldRoom

TOPIC = ("m.room.topic", "")
PRIVATE = (
    "localhost chat:8448 10.0.0.1 8.8.8.8:443 [::1] a.test A.Example.ORG example.com b.lan c.local."
)


@pytest.mark.parametrize(
    ("name", "listed", "is_owner_up", "notaries"),
    [
        ("kettleworth.coop:443", None, False, ["matrix.org"]),
        ("myexample.org", None, False, ["matrix.org"]),
        ("kettleworth.coop", None, True, []),
        ("kettleworth.coop", [], False, []),
        ("kettleworth.coop", ["notary.test"], True, ["notary.test"]),
        *[(name, None, False, []) for name in PRIVATE.split()],
    ],
)
async def test_who_is_asked_for_a_key_that_its_owner_does_not_give(
    name, listed, is_owner_up, notaries
):
    """No request leaves the process."""
    asked, key = [], SigningKey.generate("owner.test")

    async def call(operation, server, keys=None):
        return keys or {}

    async def ask(server, *request):
        asked.append(server)
        if server != "owner.test" or not is_owner_up:
            raise Unreachable(server, "It is down")
        keys = {key.key_id: {"key": encode_base64(key.public_key)}}
        return sign_json(
            {"server_name": server, "valid_until_ts": now_ms(), "verify_keys": keys}, key
        )

    settings = SimpleNamespace(of=lambda _: FederationSettings(notaries=listed))
    cluster = SimpleNamespace(call=call)
    front = SimpleNamespace(
        server_name=name, settings=settings, cluster=cluster, service=lambda _: None
    )
    keyring = Keyring(front)
    keyring._ask = ask
    await keyring.find("owner.test", ["ed25519:lost"], 1)
    assert asked == ["owner.test", *notaries]


@pytest.mark.parametrize(
    ("has_notary", "honest", "accomplices", "is_believed"),
    [(True, 0, 0, False), (True, 1, 1, False), (False, 1, 0, False), (False, 0, 0, True)],
)
async def test_a_forged_key_is_believed_only_where_nobody_can_gainsay_it(
    cairn, start_cairn, authority, new_user, has_notary, honest, accomplices, is_believed
):
    with Federation(authority.issue()) as outside:
        notary = await outside.add_server()
        if has_notary:
            cairn = start_cairn(settings={"federation.notaries": f'["{notary.name}"]'})
        with Federation(authority.issue(), Target.of(cairn)) as peers:
            old, alice = (
                await room_with_a_forgery(peers, honest, accomplices),
                await new_user(cairn),
            )
            (await old.join(alice)).ok()
            assert (TOPIC in await alice.state(old.room.id)) == is_believed


async def room_with_a_forgery(peers, honest, accomplices):
    old = await OldRoom.hosted(peers)
    others = [await peers.add_server() for _ in range(honest + accomplices)]
    for server in others:
        user = server.user("carol")
        old.room.add(server.signer, user, MEMBER, {"membership": "join"}, user)
    with old.forging() as made_up:
        forged = old.add(old.mod, "m.room.topic", {"topic": "forged"}, "")
    for server in others[:honest]:
        server.lacks.add(forged.id)
    for server in old.host, *others[honest:]:
        server.known_keys += [old.gone.signer, made_up]
    return old


@pytest.mark.parametrize("case", ["two keys", "a copy that has run out"])
async def test_every_event_that_the_notary_can_prove_is_in_the_state_at_our_join(
    start_cairn, authority, new_user, case
):
    with Federation(authority.issue()) as outside:
        notary = await outside.add_server()
        cairn = start_cairn(settings={"federation.notaries": f'["{notary.name}"]'})
        with Federation(authority.issue(), Target.of(cairn)) as peers:
            old, alice = await OldRoom.hosted(peers, is_founder_gone=True), await new_user(cairn)
            first, late_ms = old.gone.signer, 30 * 86_400_000
            if case == "two keys":
                old.gone.signer, late_ms = Signer(old.gone.name, seed=1), 0
            old.backdated(now_ms() + late_ms, TOPIC[0], {}, "")
            notary.known_keys += [first, old.gone.signer]
            (await old.join(alice)).ok()
            assert (TOPIC in await alice.state(old.room.id)) == (case == "two keys")
