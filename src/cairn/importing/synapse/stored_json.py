"""JSON that clients gave Synapse, which stores halves of surrogate pairs that UTF-8 cannot hold."""

import json
from decimal import Decimal
from typing import Any


def clean_json(text: str | bytes) -> bytes:
    """Each such half becomes a question mark. Empty if it is no JSON, as old rows may not be."""
    try:
        value = json.loads(text)
        compact = json.dumps(
            value, ensure_ascii=False, allow_nan=False, separators=(",", ":"), sort_keys=True
        )
    except (ValueError, RecursionError):
        return b""
    return compact.encode(errors="replace")


def clean_object(text: str | bytes) -> bytes:
    """Empty if it is no object. The copy leaves such a row out, and the comparison names it."""
    cleaned = clean_json(text)
    return cleaned if cleaned.startswith(b"{") else b""


def shorten_numbers(text: str) -> str:
    """PostgreSQL's jsonb spells 1e308 in 309 digits."""

    def parse(digits: str) -> int | float:
        short = repr(float(digits))
        return float(short) if "e" in short and Decimal(short) == Decimal(digits) else int(digits)

    return json.dumps(json.loads(text, parse_int=parse))


def read_json(text: str | bytes) -> Any:
    """None if it is no JSON."""
    return json.loads(clean_json(text) or "null")
