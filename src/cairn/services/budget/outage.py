"""Finding room for sends while dead nodes cannot be evicted. Pure.

New blobs then cost more, and nothing on a dead disk can be freed. Once the room for outages and the
unused shares are spent, the dead disks are written off. If that is not enough either, history is
charged a little more for each byte, step by step, and the governor cuts it to fit.
"""

from msgspec.structs import replace

from cairn.cluster.deployment.reports import Absences
from cairn.services.budget.policy import Gauge
from cairn.storage.vault.placement import spares

COST_STEP = 1.06
"""Old blobs keep their cheaper stripes, so the full cost at once would cut too much."""


def is_room_spent(gauge: Gauge) -> bool:
    """Whether writes are about to slow, and the disks hold more than an outage is allowed."""
    return gauge.is_crowded() and gauge.data > gauge.normal + gauge.outage + gauge.stranded


def counted_on(before: Absences, absent: list[str], passed_s: float) -> Absences:
    """A node that has returned, or is leaving, takes its write-off and its cost with it."""
    seconds = {name: before.seconds.get(name, -passed_s) + passed_s for name in absent}
    written_off = [name for name in before.written_off if name in absent]
    parity_cost = before.parity_cost if written_off == before.written_off else 0.0
    return Absences(seconds, before.obstacle, written_off, parity_cost)


def with_more_room(absences: Absences, patience_s: float, nodes: int) -> Absences:
    """The next step, once the room has stayed spent for longer than garbage lasts."""
    overdue = [
        name
        for name, seconds in absences.seconds.items()
        if seconds >= patience_s or name in absences.written_off
    ]
    if set(overdue) - set(absences.written_off):
        return replace(absences, written_off=overdue)
    spare, living = spares(nodes), nodes - len(overdue)
    if not (overdue and living > spare):
        return absences
    cost = COST_STEP * max(absences.parity_cost, nodes / (nodes - spare))
    return replace(absences, parity_cost=min(cost, living / (living - spare)))
