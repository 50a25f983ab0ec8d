"""Events on their way in and out: building, signing, parsing and redaction."""

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cairn.protocol.canonical import decode_json, encode_canonical
from cairn.protocol.client_format import client_event, client_json
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event, compute_event_id, load_event, redact_event, sign_event
from cairn.protocol.parsing import MAX_EVENT_BYTES, claimed_event_id, parse_pdu
from tests.oracle.graphs import VERSIONS
from tests.oracle.synapse_oracle import Oracle
from tests.protocol.json_strategies import SEEDED, contents, json_values
from tests.protocol.scripted_room import ALICE, BOB, KEY, OTHER_KEY, ScriptedRoom, public_key

# isort: split
from synapse.crypto.event_signing import check_event_content_hash
from synapse.events import make_event_from_dict
from synapse.events.utils import prune_event

ROOMS = {version: ScriptedRoom(version) for version in VERSIONS}
MESSAGE = (ALICE, "m.room.message", None, {"body": "héllo", "msgtype": "m.text"})
KINDS = [
    "aliases",
    "create",
    "history_visibility",
    "join_rules",
    "member",
    "power_levels",
    "redaction",
    "topic",
]


def signed_pdu(room, what=MESSAGE, keys=(KEY,)):
    json = room.build(*what).json
    for key in keys:
        json = sign_event(json, room.version, key)
    return decode_json(json)


def refusal(pdu, room):
    with pytest.raises(MatrixError) as caught:
        parse_pdu(pdu, room.version).verify(public_key)
    return caught.value.errcode


@pytest.mark.parametrize("version", VERSIONS)
def test_synapse_accepts_the_rooms_we_build(version):
    room, oracle = ScriptedRoom(version), Oracle(version)
    room.send(*MESSAGE)
    for event_id, event in room.events.items():
        assert decode_json(event.json)["signatures"] == {}
        signed = sign_event(event.json, room.version, KEY)
        assert oracle.add(decode_json(signed)) == event_id
        assert check_event_content_hash(oracle.events[event_id])
        assert compute_event_id(signed, room.version) == event_id
        received = parse_pdu(signed, room.version).verify(public_key)
        assert received.json == signed
        for copy in (
            load_event(signed, event_id, room.version),
            msgspec.msgpack.decode(msgspec.msgpack.encode(received), type=Event),
        ):
            assert msgspec.structs.astuple(copy) == msgspec.structs.astuple(received)
    assert not oracle.rejected
    assert oracle.resolve(room.tips) == room.state


@settings(SEEDED, max_examples=600)
@given(st.sampled_from(VERSIONS), st.sampled_from(KINDS), contents, st.booleans())
def test_redaction_equals_synapses(version, kind, content, with_old_fields):
    room = ROOMS[version]
    pdu = signed_pdu(room, (ALICE, "m.room." + kind, "", content))
    if with_old_fields:
        pdu |= {"origin": "a.test", "membership": "join", "prev_state": [], "other": 1}
    theirs = make_event_from_dict(pdu, Oracle(version).version)
    event_id = compute_event_id(encode_canonical(pdu), room.version)
    ours = redact_event(load_event(encode_canonical(pdu), event_id, room.version), room.version)
    expected = decode_json(encode_canonical(prune_event(theirs).get_pdu_json()))
    expected.pop("unsigned", None)
    assert (ours.event_id, ours.pdu()) == (theirs.event_id, expected)


@settings(SEEDED, max_examples=600)
@given(st.sampled_from(VERSIONS), st.data())
def test_a_damaged_event_is_refused_or_keeps_what_was_signed(version, data):
    room = ROOMS[version]
    pdu = signed_pdu(room, (ALICE, "m.room.member", ALICE, {"membership": "join", "reason": "x"}))
    original = parse_pdu(pdu, room.version).verify(public_key)
    field = data.draw(st.sampled_from([*pdu, "event_id", "redacts", "unsigned", "age_ts"]))
    if data.draw(st.booleans()):
        pdu[field] = data.draw(json_values)
    else:
        pdu.pop(field, None)
    claimed = claimed_event_id(pdu, room.version)
    try:
        event = parse_pdu(pdu, room.version).verify(public_key)
    except MatrixError as error:
        assert error.status in (400, 403, 413)
    else:
        assert event in (original, redact_event(original, room.version))
        assert claimed == event.event_id


@pytest.mark.parametrize(
    ("change", "errcode"),
    [
        ({"depth": -1}, "M_BAD_JSON"),
        ({"depth": True}, "M_BAD_JSON"),
        ({"state_key": None}, "M_BAD_JSON"),
        ({"content": {"a": 0.5}}, "M_BAD_JSON"),
        ({"content": {"a": 2**53}}, "M_BAD_JSON"),
        ({"auth_events": ["$a"] * 11}, "M_BAD_JSON"),
        ({"auth_events": [ROOMS["12"].create.event_id]}, "M_BAD_JSON"),
        ({"event_id": "$a"}, "M_BAD_JSON"),
        ({"hashes": {}}, "M_BAD_JSON"),
        ({"content": {"a": "x" * MAX_EVENT_BYTES}}, "M_TOO_LARGE"),
        ({"type": "é" * 128}, "M_TOO_LARGE"),
        ({"signatures": {}}, "M_FORBIDDEN"),
        ({"signatures": {"a.test": {"ed25519:unknown": "AA"}}}, "M_FORBIDDEN"),
        ({"sender": BOB}, "M_FORBIDDEN"),
        ({"depth": 99}, "M_FORBIDDEN"),
    ],
)
def test_bad_events_get_the_specified_error(change, errcode):
    assert refusal(signed_pdu(ROOMS["12"]) | change, ROOMS["12"]) == errcode


def test_altered_content_gives_the_redacted_form():
    room = ROOMS["12"]
    unverified = parse_pdu(signed_pdu(room) | {"content": {"body": "forged"}}, room.version)
    assert unverified.needs == [("a.test", "ed25519:1")] and not unverified.hash_matches
    event = unverified.verify(public_key)
    assert (event.event_id, event.content) == (room.build(*MESSAGE).event_id, {})


def test_unsigned_is_dropped_whatever_it_holds():
    room = ROOMS["12"]
    pdu = signed_pdu(room)
    event = parse_pdu(pdu | {"unsigned": {"age": 0.5}}, room.version).verify(public_key)
    assert event.pdu() == pdu


def test_a_restricted_join_needs_the_authorisers_signature_unless_we_will_add_it():
    room = ROOMS["12"]
    content = {"membership": "join", "join_authorised_via_users_server": ALICE}
    join = (BOB, "m.room.member", BOB, content)
    half_signed = signed_pdu(room, join, [OTHER_KEY])
    assert refusal(half_signed, room) == "M_FORBIDDEN"
    event = parse_pdu(half_signed, room.version, countersigner="a.test").verify(public_key)
    whole = parse_pdu(sign_event(event.json, room.version, KEY), room.version)
    assert len(whole.needs) == 2 and whole.verify(public_key).event_id == event.event_id
    with pytest.raises(MatrixError, match="not signed"):
        parse_pdu(signed_pdu(room, join, []), room.version, countersigner="b.test")


def test_the_largest_event_we_build_still_fits_once_signed():
    room = ROOMS["12"]
    for size in range(MAX_EVENT_BYTES, 0, -1):
        try:
            pdu = signed_pdu(room, (ALICE, "m.text", None, {"body": "x" * size}))
        except MatrixError as error:
            assert error.errcode == "M_TOO_LARGE"
        else:
            break
    assert size > 64_000 and parse_pdu(pdu, room.version).hash_matches


def test_an_old_rooms_huge_integer_crosses_between_workers():
    event = ROOMS["5"].build(ALICE, "m.room.topic", "", {"big": 10**30})
    assert event.content == {"big": 10**30}
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(event), type=Event) == event


@pytest.mark.parametrize("version", ["10", "11"])
def test_clients_find_a_redactions_target_in_both_places(version):
    event = ROOMS[version].build(ALICE, "m.room.redaction", None, {"redacts": "$target"})
    assert ("redacts" in event.pdu()) == (version == "10")
    form = client_event(event)
    assert form["redacts"] == form["content"]["redacts"] == "$target"
    assert decode_json(client_json(event)) == form


def test_client_form_leaves_out_federation_fields():
    event = ROOMS["12"].create
    assert decode_json(client_json(event, {"age": 1}, with_room_id=False)) == {
        "content": {"creator": ALICE, "room_version": "12"},
        "event_id": event.event_id,
        "origin_server_ts": event.origin_server_ts,
        "sender": ALICE,
        "state_key": "",
        "type": "m.room.create",
        "unsigned": {"age": 1},
    }
