import canonicaljson
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cairn.protocol import identifiers
from cairn.protocol.canonical import MAX_NESTING, decode_json, encode_canonical, encode_checked
from cairn.protocol.errors import MatrixError
from cairn.protocol.signing import SigningKey, sign_json, verify_json, verify_signature
from tests.protocol.json_strategies import SEEDED, json_values

SPEC_KEY_TEXT = "ed25519 1 YJDBA9Xnr2sVqXD9Vj7XVUnmFZcZrlw8Md7kMW+3XA1"


@settings(SEEDED)
@given(json_values)
def test_canonical_form_equals_the_reference_librarys(value):
    data = encode_canonical(value)
    assert data == canonicaljson.encode_canonical_json(value)
    assert encode_canonical(decode_json(data)) == data


@settings(SEEDED)
@given(st.binary() | st.text('[]{}",:\\ud8e0-1.').map(str.encode))
def test_any_bytes_are_parsed_or_refused(data):
    try:
        value = decode_json(data)
    except MatrixError as error:
        assert error.status == 400
    else:
        assert decode_json(encode_canonical(value)) == value


@pytest.mark.parametrize(
    "data", [b"", b"NaN", b'"\\ud800"', b'"\xff"', b"1e999", b"9" * 5000, b"[" * 100_000]
)
def test_unreadable_json_is_refused(data):
    with pytest.raises(MatrixError):
        decode_json(data)


@pytest.mark.parametrize("number", [1.0, 1e-7, 2**53, -(2**53), 10**30])
def test_only_old_rooms_take_floats_and_large_integers(number):
    assert decode_json(encode_checked({"a": [number]}, strict=False)) == {"a": [number]}
    with pytest.raises(MatrixError):
        encode_checked({"a": [number]}, strict=True)


@pytest.mark.parametrize("strict", [False, True])
def test_nesting_is_limited_but_breadth_is_not(strict):
    deepest = b"[" * MAX_NESTING + b"]" * (MAX_NESTING - 1) + b",[]]"
    assert encode_checked(decode_json(deepest), strict=strict) == deepest
    assert encode_checked([[]] * 1000, strict=strict)
    for depth in (MAX_NESTING + 1, 300):
        with pytest.raises(MatrixError, match="nested"):
            encode_checked(decode_json(b"[" * depth + b"]" * depth), strict=strict)


def test_signature_equals_the_specifications_example():
    key = SigningKey.from_text("domain", SPEC_KEY_TEXT)
    signed = sign_json({"one": 1, "two": "Two"}, key)
    assert signed["signatures"]["domain"]["ed25519:1"] == (
        "KqmLSbO39/Bzb0QIYE82zqLwsA+PDzYIpIRA2sRQ4sL53+sN6/fpNSoqE7BP7vBZhG6kYdD13EIMJpvhJI+6Bw"
    )
    assert verify_json({**signed, "unsigned": {"age": 1}}, "domain", key.key_id, key.public_key)
    assert not verify_json({**signed, "one": 2}, "domain", key.key_id, key.public_key)


def test_a_key_survives_its_text_form():
    key = SigningKey.generate("a.test")
    again = SigningKey.from_text("a.test", key.to_text() + "\n")
    assert (again.key_id, again.public_key) == (key.key_id, key.public_key)
    with pytest.raises(ValueError, match="one line"):
        SigningKey.from_text("a.test", "ed25519 1 short")


@settings(SEEDED)
@given(json_values, st.binary(max_size=40))
def test_junk_is_never_a_signature(junk, key):
    assert not verify_signature(key, b"message", junk)
    assert not verify_signature(key, b"message", "A" * 86)
    assert not verify_json({"signatures": junk}, "a", "ed25519:1", key)


def test_identifier_grammar():
    assert identifiers.split_server_name("[::1]:8448") == ("[::1]", 8448)
    assert identifiers.split_server_name("a.test") == ("a.test", None)
    for name in ("", "a.test:", "a.test:99999", "a/b", "a.test\n", "::1", "a@b"):
        assert not identifiers.is_server_name(name)
        assert not identifiers.is_user_id("@u:" + name)
        with pytest.raises(ValueError, match="not a server name"):
            identifiers.split_server_name(name)
    assert identifiers.is_user_id("@Old Name:a.test:8448")
    assert not identifiers.is_user_id("@" + "é" * 125 + ":a.test")
    assert identifiers.is_room_id("!" + "a" * 43) and not identifiers.is_room_id("!a")
    assert identifiers.is_new_localpart("a.b+c") and not identifiers.is_new_localpart("Old")
