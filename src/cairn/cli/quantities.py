"""Sizes and durations on the command line."""

from datetime import UTC, datetime

import click
import humanfriendly


def size_bytes(text: str) -> int:
    try:
        return int(humanfriendly.parse_size(text))
    except humanfriendly.InvalidSize:
        raise click.BadParameter(f"{text!r} is not a size such as 600GB.") from None


def format_time(time_ms: int) -> str:
    return f"{datetime.fromtimestamp(time_ms / 1000, UTC):%Y-%m-%d %H:%M} UTC"


def duration_ms(text: str) -> int:
    try:
        return int(humanfriendly.parse_timespan(text) * 1000)
    except humanfriendly.InvalidTimespan:
        raise click.BadParameter(f"{text!r} is not a duration such as 30d.") from None
