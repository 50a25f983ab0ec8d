"""Numbers that arrive as text."""

MAX_DIGITS = 18
"""So that every count fits in 64 bits."""


def parse_count(text: str, most_digits: int = MAX_DIGITS) -> int | None:
    """None unless the text is only ASCII digits: `int` also takes signs and other scripts."""
    return int(text) if len(text) <= most_digits and text.isascii() and text.isdigit() else None
