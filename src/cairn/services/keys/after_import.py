"""Telling peers again of the keys that change just after a live move from Synapse.

Until it is stopped, the old Synapse answers reads. A peer whose DNS still leads there fetches a
member's outdated devices, and keeps them until that member's next update. Nothing tells us who has,
so each such member is announced again, at growing intervals, for as long as DNS may lag.
"""

from math import inf

import msgspec

from cairn.accounts.device_lists import DEVICE_UPDATE, LISTENERS, Change
from cairn.cluster.shard.ages import aged_ms
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.import_phase import is_importing
from cairn.cluster.shard.operations import job, operation, wake
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.cluster.tasks.queue import Task, add_task
from cairn.services.keys.device_lists import ANNOUNCE_KEYS, unlinked_update

FIRST_ROUND_MS, GROWTH, ROUNDS = 30_000, 3, 9
"""The last is 55 hours after the cutover."""

_RETENTION = Retention(Keep.EXPIRES, "For 55 hours after a move from Synapse.", (WORKING,))
SCHEDULE = Records(1541, "rounds of keys after an import", tuple[int, int], _RETENTION)
"""When the import ended, and how many rounds are done."""
CHANGED = Records(1542, "members with new keys after an import", bool, _RETENTION)


@operation("keys.begin_rounds")
def begin_rounds(shard: Shard, index: int) -> None:
    if is_importing(shard):
        SCHEDULE.put(shard, value=(aged_ms(shard), 0))
        wake(shard, announce_again)


def _note_change(shard: Shard, change: Change) -> None:
    if change.edu_type and SCHEDULE.get(shard) and not is_importing(shard):
        CHANGED.put(shard, change.user_id, value=True)


LISTENERS.append(_note_change)


@job(1.0)
def announce_again(shard: Shard) -> float:
    if schedule := SCHEDULE.get(shard):
        ended_ms, done = schedule
        if (left_ms := ended_ms + FIRST_ROUND_MS * GROWTH**done - aged_ms(shard)) > 0:
            return float(left_ms / 1000)
        for key, _ in CHANGED.under(shard):
            [user_id] = parts_of(key, str)
            edu = msgspec.json.encode((DEVICE_UPDATE, unlinked_update(shard, user_id)))
            add_task(shard, Task(ANNOUNCE_KEYS, user_id, edu))
            shard.pause()
        if done + 1 < ROUNDS:
            SCHEDULE.put(shard, value=(ended_ms, done + 1))
            return 0.0
        SCHEDULE.delete(shard)
    for key, _ in CHANGED.under(shard):
        CHANGED.table.delete(shard, key)
        shard.pause()
    return inf
