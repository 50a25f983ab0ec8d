"""The `history` settings."""

from cairn.cluster.settings import Seconds, Section


class HistorySettings(Section, frozen=True):
    table = "history"

    min_age: Seconds = Seconds(24 * 3600)
    """The budget governor leaves messages younger than this alone."""
    anchor_min_age: Seconds = Seconds(90 * 24 * 3600)
    """And anchors younger than this."""
