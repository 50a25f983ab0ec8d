"""Sizes and durations as people type them.

The library alone reads `5 months` as a size and `6M` as six minutes. Either could cost history.
"""

import re

import humanfriendly

_NUMBER = r"\s*\d+(\.\d+)?\s*"
_UNIT = r"[kmgtp](i?b)?|b|(kilo|mega|giga|tera|peta|[a-z]{2}bi)?bytes?"
_SIZE = re.compile(rf"{_NUMBER}({_UNIT})?\s*", re.IGNORECASE)


def parse_size(text: str) -> int:
    try:
        if _SIZE.fullmatch(text):
            return int(humanfriendly.parse_size(text))
    except humanfriendly.InvalidSize:
        pass
    raise ValueError(f"Expected a size such as 600GB or 1.5 GiB, got {text!r}")


def parse_age(text: str) -> float:
    """A duration that decides what is deleted, so nothing about it may be left to a guess."""
    if re.fullmatch(_NUMBER, text) and float(text):
        raise ValueError(f"{text!r} needs a unit, such as {text.strip()}d or {text.strip()}h")
    return parse_seconds(text, ambiguous_units="mM")


def parse_seconds(text: str, ambiguous_units: str = "M") -> float:
    if re.fullmatch(rf"{_NUMBER}[{ambiguous_units}]\s*", text):
        raise ValueError(f"{text!r} could be minutes or months: write min, or a number of days")
    try:
        return float(humanfriendly.parse_timespan(text))
    except humanfriendly.InvalidTimespan:
        raise ValueError(f"Expected a duration such as 24h or 90 days, got {text!r}") from None
