"""Sizes, durations and times on the command line."""

from datetime import UTC, datetime

from cairn.cluster.quantities import parse_age


def duration_ms(text: str) -> int:
    return int(parse_age(text) * 1000)


def format_time(time_ms: int) -> str:
    return f"{datetime.fromtimestamp(time_ms / 1000, UTC):%Y-%m-%d %H:%M} UTC"
