"""The `history` settings."""

from cairn.cluster.budget.agreed import agreed
from cairn.cluster.client import Cluster
from cairn.cluster.settings import Age, Section, Settings

DELIVERY_GRACE_S = 30 * 60
"""Half of it at least is time in service, as a shard's clock does not count a long stop."""


class HistorySettings(Section, frozen=True):
    table = "history"

    min_age: Age = Age(24 * 3600)
    """The budget governor leaves messages younger than this alone."""
    anchor_min_age: Age = Age(90 * 24 * 3600)
    """And anchors younger than this."""

    def delivery_grace_ms(self) -> int:
        """No cut takes younger messages unless it is forced: members may have yet to fetch them."""
        return int(min(self.min_age, DELIVERY_GRACE_S) * 1000)


def agreed_history(cluster: Cluster, settings: Settings) -> HistorySettings:
    own = settings.of(HistorySettings)
    return HistorySettings(
        Age(agreed(cluster, "history.min_age", own.min_age)),
        Age(agreed(cluster, "history.anchor_min_age", own.anchor_min_age)),
    )
