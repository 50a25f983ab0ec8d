"""JSON that clients gave Synapse, which stores halves of surrogate pairs that UTF-8 cannot hold."""

import json
from decimal import Decimal
from typing import Any


def clean_json(text: str | bytes) -> bytes:
    """Each such half becomes a question mark."""
    compact = json.dumps(
        json.loads(text), ensure_ascii=False, separators=(",", ":"), sort_keys=True
    )
    return compact.encode(errors="replace")


def shorten_numbers(text: str) -> str:
    """PostgreSQL's jsonb spells 1e308 in 309 digits."""

    def parse(digits: str) -> int | float:
        short = repr(float(digits))
        return float(short) if "e" in short and Decimal(short) == Decimal(digits) else int(digits)

    return json.dumps(json.loads(text, parse_int=parse))


def read_json(text: str | bytes) -> Any:
    return json.loads(clean_json(text))
