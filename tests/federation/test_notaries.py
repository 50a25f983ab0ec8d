import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import orjson
import pytest

from cairn.cluster.levels import NEWEST_LEVEL
from cairn.federation.errors import Refused, Unreachable
from cairn.federation.keyring import Keyring
from cairn.federation.settings import FederationSettings
from cairn.federation.verify.front import left_out
from cairn.federation.verify.front.inquiry import Inquiry
from cairn.federation.verify.front.verifier import Verifier
from cairn.federation.verify.front.witnesses import Provenance, Witnesses
from cairn.federation.verify.shard.left_out_store import read_left_out, settle_left_out
from cairn.federation.verify.shard.room_keys import Standing, possible_holders, take_room_keys
from cairn.protocol.events import Event
from cairn.protocol.parsing import parse_pdu
from cairn.protocol.signing import SigningKey, encode_base64, sign_json
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.runtime.clock import now_ms
from sim.matrix.signing import Signer
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.remote.room import Room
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

    async def ask(server, *request):
        asked.append(server)
        if server != "owner.test" or not is_owner_up:
            raise Unreachable(server, "It is down")
        return document_of(key)

    await keyring_of(name, listed, ask).find("owner.test", ["ed25519:lost"], 1)
    assert asked == ["owner.test", *notaries]


@pytest.mark.parametrize("signer", ["the notary", "an impostor", "nobody"])
async def test_the_default_notarys_answer_counts_only_if_it_signed_it(signer):
    """No request leaves the process."""
    key, notary, impostor = map(SigningKey.generate, ("owner.test", "matrix.org", "matrix.org"))

    async def ask(server, method, *request):
        if server == "owner.test":
            raise Unreachable(server, "It is down")
        if method == "GET":
            return document_of(notary)
        by = {"the notary": notary, "an impostor": impostor, "nobody": key}[signer]
        return {"server_keys": [sign_json(document_of(key), by)]}

    await (keyring := keyring_of("kettleworth.coop", None, ask)).find("owner.test", [key.key_id], 1)
    assert bool(keyring.cached("owner.test", key.key_id, 1)) == (signer == "the notary")


@pytest.mark.parametrize("case", ["two keys at once", "a copy that has run out"])
async def test_no_key_that_the_notary_has_is_missed(case):
    notary = SigningKey.generate("notary.test")
    keys = [SigningKey.generate("owner.test") for _ in range(2 if "two" in case else 1)]
    needed_at = 1 if "two" in case else now_ms() + 86_400_000

    async def ask(server, method, uri, body):
        await asyncio.sleep(0)
        if server == "owner.test":
            raise Unreachable(server, "It is down")
        if method == "GET":
            return document_of(notary)
        named = [key for key in keys if key.key_id in body["server_keys"]["owner.test"]]
        return {"server_keys": [sign_json(document_of(key), notary) for key in named]}

    keyring = keyring_of("cairn.test", ["notary.test"], ask)
    await asyncio.gather(*(keyring.find("owner.test", [key.key_id], needed_at) for key in keys))
    assert all(keyring.cached("owner.test", key.key_id, 1) for key in keys)


@pytest.mark.parametrize("notary_is", ["down", "busy", "without the key"])
async def test_a_key_is_not_denied_until_the_notary_has_answered(notary_is):
    key = SigningKey.generate("owner.test")

    async def ask(server, *request):
        if server == "owner.test":
            return document_of(key)
        if notary_is == "without the key":
            return {"server_keys": []}
        raise Refused(server, 503, {}) if notary_is == "busy" else Unreachable(server, "Down")

    keyring = keyring_of("cairn.test", ["notary.test"], ask)
    assert await keyring.find("owner.test", ["ed25519:old"], 1) == (notary_is == "without the key")


@pytest.mark.parametrize(
    ("listed", "is_denied", "is_held_elsewhere", "is_dropped"),
    [
        (None, False, False, False),
        (None, True, False, True),
        (["notary.test"], False, False, False),
        (["notary.test"], True, False, True),
        ([], True, True, False),
        ([], True, False, True),
    ],
)
async def test_a_server_that_was_set_up_afresh_cannot_disown_what_others_may_prove(
    monkeypatch, listed, is_denied, is_held_elsewhere, is_dropped
):
    assert await drops_disowned(monkeypatch, listed, is_denied, is_held_elsewhere) == is_dropped


@pytest.mark.parametrize("notary_has", ["the key", "no key", "gone"])
@pytest.mark.parametrize("is_from_join", [False, True])
async def test_the_default_notary_proves_a_dropped_key_only_for_a_join(is_from_join, notary_has):
    """No request leaves the process."""
    old, new = Signer("owner.test"), SigningKey.generate("owner.test")
    notary, taken, asked = SigningKey.generate("matrix.org"), {}, []

    async def ask(server, method, uri, body):
        asked.append(body)
        if server == "owner.test":
            return document_of(new)
        if notary_has == "gone":
            raise Unreachable(server, "It is down")
        if method == "GET":
            return document_of(notary)
        keys = {"verify_keys": {old.key_id: {"key": encode_base64(old.public_key)}}}
        document = keys | {"server_name": "owner.test", "valid_until_ts": now_ms() + 3_600_000}
        copy = sign_json(old.sign(document), notary)
        return {"server_keys": [copy] * (notary_has == "the key")}

    async def call(operation, room_id, *arguments):
        if operation is take_room_keys:
            taken.update([arguments])
        return taken

    keyring = keyring_of("kettleworth.coop", None, ask)
    front = SimpleNamespace(**vars(keyring._front) | {"cluster": SimpleNamespace(call=call)})
    front.service = (services := {Keyring: keyring}).get
    services[Witnesses] = Witnesses(front)
    room = hosting.found(Room, old, "@mod:owner.test", 11, {})
    [event], verifier = room.tips.values(), Verifier(front, Provenance() if is_from_join else None)
    [outcome] = await verifier.examine([event.raw], room.id, ROOM_VERSIONS["11"])
    assert isinstance(outcome, Event) == (is_from_join and notary_has == "the key")
    if is_from_join and notary_has != "the key":
        assert verifier.is_hopeless(outcome) == (notary_has == "no key")
    assert not keyring.cached("owner.test", old.key_id, 1) and room.id not in str(asked)


async def drops_disowned(monkeypatch, listed, is_denied, is_held_elsewhere):
    """Of an event whose signer lacks both it and its key. No request leaves the process."""

    async def call(operation, room_id, *arguments):
        if operation is settle_left_out:
            dropped.extend(arguments[1])
            return False
        if operation is read_left_out:
            return [] if arguments[0] else [row]
        if operation is possible_holders:
            return ["host.test", "owner.test", *(f"{n}.test" for n in range(50)), "third.test"]
        return Standing(["host.test", "owner.test"], {}, "$create")

    async def holds(self, server, event):
        return server == "host.test" or (server == "third.test" and is_held_elsewhere)

    room = hosting.found(Room, Signer("owner.test"), "@mod:owner.test", 11, {})
    event = room.add(Signer("owner.test"), "@mod:owner.test", "m.room.encryption", {}, "")
    unverified, dropped = parse_pdu(event.raw, ROOM_VERSIONS["11"]), []
    row = SimpleNamespace(event_id=event.id, json=event.raw, is_from_join=True, source="host.test")
    verifier = SimpleNamespace(
        examine=AsyncMock(return_value=[unverified]),
        lacks=lambda _: {"owner.test": []},
        is_hopeless=lambda _: is_denied,
    )
    monkeypatch.setattr(left_out, "Verifier", lambda *_: verifier)
    monkeypatch.setattr(left_out, "has_expired", lambda *_: False)
    monkeypatch.setattr(Inquiry, "_probe", AsyncMock(return_value=True))
    monkeypatch.setattr(Inquiry, "_holds", holds)
    keyring = keyring_of("kettleworth.coop", listed, None)
    view = SimpleNamespace(level=NEWEST_LEVEL)
    cluster = SimpleNamespace(call=call, shard_of=lambda _: 0, view=view)
    front = SimpleNamespace(server_name="cairn.test", cluster=cluster, service=lambda _: keyring)
    await left_out.retry_left_out(front, room.id, ROOM_VERSIONS["11"])
    return event.id in dropped


def document_of(key):
    keys = {key.key_id: {"key": encode_base64(key.public_key)}}
    until = now_ms() + 3_600_000
    return sign_json(
        {"server_name": key.server_name, "valid_until_ts": until, "verify_keys": keys}, key
    )


async def test_a_slow_read_of_stored_keys_does_not_erase_a_key_that_was_fetched_meanwhile():
    """An event whose key is missing after its owner has answered is refused as a forgery."""
    key, others = SigningKey.generate("owner.test"), []
    has_read, may_reply = asyncio.Event(), asyncio.Event()

    def find():
        return keyring.find("owner.test", [key.key_id], 1)

    async def ask(*request):
        if others:
            raise Unreachable("owner.test", "It is down")
        others.append(asyncio.create_task(find()))
        await has_read.wait()
        return document_of(key)

    async def call(operation, server, keys=None):
        if others and keys is None:
            has_read.set()
            await may_reply.wait()
        return keys or {}

    keyring = keyring_of("cairn.test", [], ask)
    keyring._front.cluster.call = call
    assert await find()
    may_reply.set()
    await others[0]
    assert keyring.cached("owner.test", key.key_id, 1) == key.public_key


async def test_a_key_that_leaves_the_cache_while_another_is_awaited_was_not_denied():
    signers = {name: Signer(name) for name in ("quick.test", "slow.test")}

    async def ask(server, *request):
        if server == "slow.test":
            await has_key.wait()
            keyring._keys.pop("quick.test")
        signer = signers[server]
        keys = {signer.key_id: {"key": encode_base64(signer.public_key)}}
        until = now_ms() + 3_600_000
        return signer.sign({"server_name": server, "valid_until_ts": until, "verify_keys": keys})

    async def find(server, *question):
        is_settled = await Keyring.find(keyring, server, *question)
        has_key.set()
        return is_settled

    keyring, has_key = keyring_of("cairn.test", [], ask), asyncio.Event()
    keyring.find = find
    verifier = Verifier(SimpleNamespace(server_name="cairn.test", service={Keyring: keyring}.get))
    rooms = [hosting.found(Room, each, f"@mod:{name}", 11, {}) for name, each in signers.items()]
    events = [
        parse_pdu(orjson.loads(tip.raw) | {"room_id": rooms[0].id}, ROOM_VERSIONS["11"])
        for room in rooms
        for tip in room.tips.values()
    ]
    await verifier.fetch_keys(events)
    assert verifier.keyless_servers == {"quick.test"}
    assert not verifier.is_hopeless(events[0])


def keyring_of(name, listed, ask):
    stored = {}

    async def call(operation, server, keys=None):
        stored[server] = stored.get(server, {}) | (keys or {})
        return stored[server]

    settings = SimpleNamespace(of=lambda _: FederationSettings(notaries=listed))
    cluster = SimpleNamespace(call=call)
    front = SimpleNamespace(
        server_name=name, settings=settings, cluster=cluster, service=lambda _: None
    )
    keyring = Keyring(front)
    keyring._ask = ask
    return keyring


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
