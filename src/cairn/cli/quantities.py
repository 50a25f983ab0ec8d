"""Sizes, durations and times on the command line."""

from datetime import UTC, datetime

from cairn.cluster.quantities import parse_seconds


def duration_ms(text: str) -> int:
    """These say what to delete, so a bare 30 is not taken for seconds."""
    return int(parse_seconds(text, needs_unit=True) * 1000)


def format_time(time_ms: int) -> str:
    return f"{datetime.fromtimestamp(time_ms / 1000, UTC):%Y-%m-%d %H:%M} UTC"
