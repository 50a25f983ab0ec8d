"""Telling the cluster this node's settings for what is deleted. See `cluster.budget.agreed`."""

import math

from humanfriendly import format_timespan

from cairn.accounts.media.files import MEDIA_CACHE
from cairn.accounts.media.settings import MediaSettings
from cairn.cluster.budget.agreed import Declaration, declarations
from cairn.cluster.directory import View, declaration_key, encode
from cairn.cluster.front import Front, standing
from cairn.cluster.settings import Settings
from cairn.cluster.shard.budget_classes import SCRATCH, shared_classes
from cairn.cluster.site import Site
from cairn.rooms.compaction.settings import HistorySettings
from cairn.storage.log import Change

INTERVAL_S = 1.0


def own_shares(settings: Settings) -> dict[str, float]:
    """By class. Scratch space is in the margin, and the cache gives way."""
    return {
        each.name: each.share(settings)
        for each in shared_classes()
        if each.share and each not in (SCRATCH, MEDIA_CACHE)
    }


def share_setting(class_name: str) -> str:
    return f"shares.{class_name.replace('-', '_')}"


def _declaration(settings: Settings) -> Declaration:
    history = settings.of(HistorySettings)
    return {
        "history.min_age": float(history.min_age),
        "history.anchor_min_age": float(history.anchor_min_age),
        "media.max_age": settings.of(MediaSettings).upload_lifetime_s(),
        **{share_setting(name): share for name, share in own_shares(settings).items()},
    }


@standing
class Declarer:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._own = encode(_declaration(front.settings))
        front.tasks.repeat(self._declare, INTERVAL_S)

    async def _declare(self) -> None:
        cluster, access = self._front.cluster, self._front.service(Site).access
        stored, roster = cluster.view.declarations, access.charter.roster
        if stored.get(cluster.node) != self._own and roster.find(cluster.node):
            await access.log.commit([Change(put=[(declaration_key(cluster.node), self._own)])])
        removed = [declaration_key(node) for node in stored if not roster.find(node)]
        if removed and self._front.is_in_charge():
            await access.log.commit([Change(delete=[(key, key + b"\0") for key in removed])])


def disagreements(view: View) -> list[str]:
    """In words."""
    by_node, warnings = declarations(view), []
    for name in sorted({name for each in by_node.values() for name in each}):
        values = {node: each[name] for node, each in by_node.items() if name in each}
        most = max(values.values())
        if most > min(values.values()):
            nodes = ", ".join(node for node, value in values.items() if value == most)
            warnings.append(
                f"The nodes differ on {name}. The value that keeps most is in force: "
                f"{_describe(name, most)}, from {nodes}. Give every node the same, and restart it."
            )
    return warnings


def _describe(name: str, value: float) -> str:
    if name.startswith("shares."):
        return f"{value:g}"
    return "no limit" if value == math.inf else str(format_timespan(value))
