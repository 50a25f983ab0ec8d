"""Who goes first when a node's cores are short.

A shard's events are judged by one thread, which limits the cluster, while other work is spread over
many processes. See journal/holds-by-load.md and journal/fronts-with-roles.md.
"""

import os

NICENESS = 4
"""Under contention this gets 40% of a shard worker's share."""
POLLS_NICENESS, SENDING_NICENESS = 8, 12
"""17% and 7%. The idle class would shorten replies further, but starved a front for a second."""


def give_way_to_shards(niceness: int = NICENESS) -> None:
    """Waking no longer preempts others. Later threads and children inherit it, and go no lower."""
    if os.sched_getscheduler(0) != os.SCHED_BATCH:
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        os.nice(niceness)
