"""Reading JSON, and writing the canonical form that hashes and signatures cover.

msgspec reads, because orjson turns an integer past 64 bits into a float. orjson writes, except
for floats and huge integers: only the standard library spells those as other servers do.
"""

import json
from typing import Any, NoReturn

import msgspec
import orjson

from cairn.protocol.errors import MatrixError, bad_json

JsonObject = dict[str, Any]

MAX_INTEGER = 2**53 - 1
MAX_NESTING = 127
"""Arrays and objects around a value in an event, the event included. Synapse stops here too."""

_PLAIN = orjson.OPT_SORT_KEYS | orjson.OPT_STRICT_INTEGER


def _refuse_float(text: str) -> NoReturn:
    raise ValueError("float")


_decode = msgspec.json.Decoder().decode
decode_without_floats = msgspec.json.Decoder(float_hook=_refuse_float).decode


def decode_json(data: bytes | msgspec.Raw) -> Any:
    """Parse untrusted UTF-8 JSON, keeping large integers exact."""
    try:
        return _decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise MatrixError(400, "M_NOT_JSON", f"Invalid JSON: {error}") from None
    except RecursionError:
        raise bad_json("JSON is nested too deeply") from None


def decode_object(data: bytes | msgspec.Raw) -> JsonObject:
    value = decode_json(data)
    if not isinstance(value, dict):
        raise bad_json("Expected a JSON object")
    return value


def encode_plain(value: Any) -> bytes:
    """Canonical JSON for a value already known to hold no floats or large integers."""
    # Copied, since orjson's result holds on to a buffer of 8 kB however short it is.
    return bytes(memoryview(orjson.dumps(value, option=_PLAIN)))


def encode_canonical(value: Any) -> bytes:
    """Canonical JSON for any value, with the floats and large integers that old rooms allow."""
    return _encode_if_plain(value) or _encode_slowly(value)


def encode_checked(value: Any, *, strict: bool) -> bytes:
    """Canonical JSON for an untrusted value. `strict` refuses floats and large integers."""
    data = _encode_if_plain(value)
    # Nesting needs brackets, so counting them spares almost every event the walk.
    if data is None or data.count(b"{") + data.count(b"[") > MAX_NESTING:
        _check_nesting(value)
    if data is not None:
        return data
    if strict:
        raise bad_json("JSON may hold only valid text and integers of at most 53 bits, no floats")
    return _encode_slowly(value)


def is_same_json(one: Any, other: Any) -> bool:
    """Python finds `1`, `1.0` and `true` equal. JSON does not."""
    return bool(one == other) and encode_canonical(one) == encode_canonical(other)


def _encode_if_plain(value: Any) -> bytes | None:
    try:
        data = encode_plain(value)
        # Reading it back in C finds floats sooner than walking the value in Python.
        decode_without_floats(data)
    except (orjson.JSONEncodeError, msgspec.DecodeError):
        return None
    return data


def _encode_slowly(value: Any) -> bytes:
    try:
        return json.dumps(
            value, sort_keys=True, ensure_ascii=False, allow_nan=False, separators=(",", ":")
        ).encode()
    except (ValueError, RecursionError):
        raise bad_json("The value has no canonical JSON form") from None


def _check_nesting(value: Any) -> None:
    level = [value]
    for _ in range(MAX_NESTING):
        level = [
            child
            for parent in level
            if isinstance(parent, dict | list)
            for child in (parent.values() if isinstance(parent, dict) else parent)
            if isinstance(child, dict | list)
        ]
        if not level:
            return
    raise bad_json(f"JSON is nested more than {MAX_NESTING} deep")
