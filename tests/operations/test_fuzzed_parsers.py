"""Damaged and made-up input to the parsers of tokens, headers, frames and records.

Each must give a value or its one documented refusal. Packs and runs are in `tests/storage`.
"""

import asyncio
import contextlib
import json
import tracemalloc

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cairn.cluster.commit import records
from cairn.federation.receive.front.large_transactions import canonical_in_pieces
from cairn.federation.request_signing import authorisation, parse_authorisation, request_bytes
from cairn.net.rpc.connection import MAX_FRAME_BYTES, WIRE_VERSION, Connection, pack
from cairn.protocol.canonical import decode_object, encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.protocol.signing import SigningKey, verify_signature
from cairn.runtime.errors import Unavailable
from cairn.services.sync_tokens import PREFIX, Token, parse_token, to_text
from tests.protocol.json_strategies import SEEDED

fuzz = settings(SEEDED, max_examples=400)

VALUES = st.recursive(
    st.none() | st.booleans() | st.integers(-(2**63), 2**64 - 1) | st.text() | st.binary(),
    lambda inner: st.lists(inner) | st.dictionaries(st.text() | st.integers(0, 300), inner),
    max_leaves=12,
)
POSITIONS = st.integers(0, 2**62)
SHARDS = st.dictionaries(st.integers(0, 249), POSITIONS)
TOKENS = st.builds(Token, POSITIONS, st.dictionaries(st.text(), POSITIONS), SHARDS, SHARDS)
WRITES = st.dictionaries(st.binary(), st.none() | st.binary())
KEY = SigningKey("a.test", "ed25519:k", bytes(32))


@st.composite
def damaged(draw, sound):
    data = bytearray(draw(sound))
    for _ in range(draw(st.integers(1, 3))):
        start = draw(st.integers(0, len(data)))
        patch = st.binary(max_size=6) | st.sampled_from([b"\xdd\xff\xff\xff\xff", b"\xff" * 8])
        data[start : start + draw(st.integers(0, 6))] = draw(patch)
    return bytes(data)


@contextlib.contextmanager
def little_memory():
    """No length field may be believed before its bytes are there."""
    tracemalloc.start()
    try:
        yield
        assert tracemalloc.get_traced_memory()[1] < 5_000_000
    finally:
        tracemalloc.stop()


@fuzz
@given(TOKENS)
def test_a_sync_token_survives_its_text(token):
    assert parse_token(token.text(), 250) == token


@fuzz
@given(
    damaged(TOKENS.map(lambda token: token.text().encode())).map(lambda b: b.decode("latin-1"))
    | damaged(TOKENS.map(msgspec.msgpack.encode)).map(lambda b: PREFIX + to_text(msgspec.Raw(b)))
    | VALUES.map(lambda value: PREFIX + to_text(value))
)
def test_any_other_text_is_a_sound_token_or_is_refused(text):
    with little_memory():
        try:
            token = parse_token(text, 250)
        except MatrixError as error:
            assert error.status == 400
        else:
            assert parse_token(token.text(), 250) == token


HEADER = authorisation(KEY, "PUT", "/path?q", "b.test", b"{}")


@fuzz
@given(damaged(st.just(HEADER.encode())) | st.text('X-Matrix origin=",\\ keysg').map(str.encode))
def test_a_damaged_signature_header_never_vouches_for_another_server(data):
    try:
        claim = parse_authorisation(data.decode("latin-1"))
    except MatrixError as error:
        assert error.status == 401
        return
    signed = request_bytes("PUT", "/path?q", claim.origin, "b.test", b"{}")
    if verify_signature(KEY.public_key, signed, claim.signature):
        assert claim.origin == "a.test"


@fuzz
@given(st.data(), WRITES)
def test_a_damaged_record_is_refused_or_unchanged(data, writes):
    record = data.draw(damaged(st.just(records.encode_record(writes))))
    with little_memory(), contextlib.suppress(ValueError):
        assert records.decode_record(record) == writes


@fuzz
@given(damaged(st.lists(WRITES.map(records.encode_record)).map(records.encode_segment)))
def test_a_damaged_segment_is_refused_or_a_list_of_records(segment):
    with little_memory(), contextlib.suppress(ValueError):
        assert all(isinstance(record, bytes) for record in records.decode_segment(segment))


def test_a_record_that_claims_to_be_huge_is_refused():
    frame = b"\x28\xb5\x2f\xfd\xe0" + (1 << 40).to_bytes(8, "little") + b"\1\0\0"
    with little_memory(), pytest.raises(ValueError, match="damaged"):
        records.decode_record(records.encode_record({})[:1] + frame)


JSON = st.recursive(
    st.none() | st.integers() | st.floats(allow_nan=False, allow_infinity=False) | st.text(),
    lambda inner: st.lists(inner) | st.dictionaries(st.text(), inner),
    max_leaves=6,
)
LISTS = st.none() | st.lists(JSON)
TRANSACTIONS = st.fixed_dictionaries({}, optional={"pdus": LISTS, "edus": LISTS, "ö": JSON})
TEXTS = TRANSACTIONS.map(lambda value: json.dumps(value, indent=1).encode())


@fuzz
@given(TEXTS | damaged(TEXTS))
def test_a_transaction_has_one_canonical_form_whole_or_in_pieces(body):
    try:
        in_pieces = asyncio.run(canonical_in_pieces(body))
    except MatrixError:
        with pytest.raises((MatrixError, msgspec.ValidationError)):
            whole = decode_object(body)
            msgspec.convert([whole.get("pdus"), whole.get("edus")], list[list | None])
    else:
        assert in_pieces == encode_canonical(decode_object(body))


class Wire:
    def write(self, data): ...
    def abort(self): ...
    def get_extra_info(self, name): ...
    def is_closing(self):
        return False

    def get_write_buffer_size(self):
        return 0


def frame(payload):
    return bytes([WIRE_VERSION]) + len(payload).to_bytes(4) + payload


MESSAGES = st.lists(
    st.tuples(st.integers(0, 7), st.integers(0, 2), st.sampled_from(["note", "", "x"]), VALUES),
    max_size=3,
).map(msgspec.msgpack.encode)


@fuzz
@given(
    st.lists(
        MESSAGES.map(frame) | damaged(MESSAGES).map(frame) | damaged(MESSAGES.map(frame)),
        max_size=3,
    ),
    st.integers(1, 50),
)
def test_no_frame_crashes_a_connection_or_strands_a_call(frames, piece):
    async def feed(size):
        notes = []
        connection = Connection({"note": lambda _, number, body: notes.append(bytes(body))})
        connection.connection_made(Wire())
        call, stream = connection.call("question", pack(None)), b"".join(frames)
        for start in range(0, len(stream), size):
            connection.data_received(stream[start : start + size])
        connection.close()
        assert isinstance(call.exception(), MatrixError | Unavailable | None)
        return notes

    with little_memory():
        assert asyncio.run(feed(piece)) == asyncio.run(feed(1 << 20))


async def test_a_frame_past_the_limit_is_refused_at_its_header():
    connection = Connection({})
    connection.connection_made(Wire())
    connection.data_received(bytes([WIRE_VERSION]) + (MAX_FRAME_BYTES + 1).to_bytes(4))
    assert not connection.is_open
