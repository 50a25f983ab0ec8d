"""Letting a shard worker go first when a node's cores are short.

A shard's events are judged by one thread, which limits the cluster, while other work is spread over
many processes. See journal/holds-by-load.md.
"""

import os

NICENESS = 4


def give_way_to_shards() -> None:
    """Waking no longer preempts others, and under contention this gets 40% of their share."""
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    os.nice(NICENESS)
