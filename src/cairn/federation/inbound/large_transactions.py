"""Reading a large transaction a few PDUs or EDUs at a time.

Parsed JSON can take 25 times the memory of its text. The signature covers the canonical form, so
a sender can make us build that before we know who it is. A part that is too large is taken to be
canonical already, and is left out: its sender would repeat a refused transaction for ever.
"""

import asyncio
import logging
from collections.abc import Iterator
from typing import Any

import msgspec
from msgspec import Raw

from cairn.federation.transactions import MAX_EDUS
from cairn.protocol.canonical import decode_json, encode_canonical
from cairn.protocol.errors import bad_json, too_large

logger = logging.getLogger(__name__)

MAX_PIECE_BYTES = 1 << 20
PART_BYTES = 256 << 10
_LISTS = ("pdus", "edus")

# Unlike a list with a maximum length, this stops reading at the first item too many.
_Items = msgspec.defstruct(
    "Items",
    [(f"item{number}", Raw, Raw()) for number in range(MAX_EDUS)],
    array_like=True,
    forbid_unknown_fields=True,
)
_Lists = msgspec.defstruct("Lists", [(name, _Items | None, None) for name in _LISTS])


class _About(msgspec.Struct):
    user_id: str


class _Outline(msgspec.Struct):
    edu_type: str
    content: _About


async def canonical_in_pieces(body: bytes) -> bytes:
    lists = split(body)
    fields = []
    for name, value in sorted(msgspec.json.decode(body, type=dict[str, Raw]).items()):
        text = await _canonical_list(lists[name]) if name in lists else await _canonical(value)
        fields.append(encode_canonical(name) + b":" + text)
    return b"{%b}" % b",".join(fields)


def parsed_in_parts(items: list[Raw]) -> Iterator[list[Any]]:
    """Each list is emptied when the next is asked for."""
    part: list[Any] = []
    size = 0
    for item in items:
        if part and size + len(item) > PART_BYTES:
            yield part
            part.clear()
            size = 0
        if len(item) <= MAX_PIECE_BYTES:
            part.append(decode_json(item))
        elif outline := _outline(item):
            part.append(outline)
        size += len(item)
    if part:
        yield part
        part.clear()


def split(body: bytes) -> dict[str, list[Raw]]:
    """The text of each of its `pdus` and `edus`."""
    try:
        body.decode()
        found = msgspec.structs.asdict(msgspec.json.decode(body, type=_Lists))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise bad_json(f"That is not a transaction: {error}") from None
    lists = {
        name: [item for item in msgspec.structs.astuple(items) if len(item)]
        for name, items in found.items()
        if items is not None
    }
    if len(body) - sum(len(item) for items in lists.values() for item in items) > MAX_PIECE_BYTES:
        raise too_large(f"A transaction's other fields may not pass {MAX_PIECE_BYTES} bytes")
    return lists


def _outline(item: Raw) -> Any:
    """Enough of an EDU to note that its user's devices have changed."""
    logger.warning("A part of a transaction is left out, as it has %d bytes", len(item))
    try:
        return msgspec.to_builtins(msgspec.json.decode(item, type=_Outline))
    except (msgspec.DecodeError, RecursionError):
        return None


async def _canonical_list(items: list[Raw]) -> bytes:
    # Each is copied at once, since orjson's result holds on to a buffer many times its length.
    text = bytearray()
    for item in items:
        text += b"," + await _canonical(item)
    return b"[%b]" % bytes(text[1:])


async def _canonical(piece: Raw) -> bytes:
    await asyncio.sleep(0)
    return bytes(piece) if len(piece) > MAX_PIECE_BYTES else encode_canonical(decode_json(piece))
