"""JSON that clients gave Synapse, which stores halves of surrogate pairs that UTF-8 cannot hold."""

import json
from typing import Any


def clean_json(text: str | bytes) -> bytes:
    """Each such half becomes a question mark."""
    compact = json.dumps(
        json.loads(text), ensure_ascii=False, separators=(",", ":"), sort_keys=True
    )
    return compact.encode(errors="replace")


def read_json(text: str | bytes) -> Any:
    return json.loads(clean_json(text))
