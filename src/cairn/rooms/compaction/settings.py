"""The `history` settings."""

from cairn.cluster.settings import Age, Section


class HistorySettings(Section, frozen=True):
    table = "history"

    min_age: Age = Age(24 * 3600)
    """The budget governor leaves messages younger than this alone."""
    anchor_min_age: Age = Age(90 * 24 * 3600)
    """And anchors younger than this."""
