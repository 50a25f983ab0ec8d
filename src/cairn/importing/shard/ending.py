"""The end of a shard's import, which queues the work that the source had left undone.

That work cannot be taken out of our queues once it is in them, and a running source may yet do it.
So until the end it is kept as deferred calls, which can be withdrawn.
"""

from cairn.cluster.outbox import post
from cairn.cluster.shard.import_phase import is_importing, set_importing
from cairn.cluster.shard.operations import OPERATIONS, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Records
from cairn.federation.send.shard.absences import write_off
from cairn.importing.shard.phase import (
    GROUPS,
    LATEST_RUN,
    LEFT_OUT_EVENTS,
    ROOM_CURSORS,
    UNTIL_CUTOVER,
)
from cairn.importing.shard.rooms import owed_rooms

DEFERRED = Records(712, "deferred calls of an import", tuple[str, bytes], UNTIL_CUTOVER)
"""By operation, subject and item, which is the order in which they run."""


@operation("importing.set_deferred")
def set_deferred(shard: Shard, subject: str, name: str, calls: list[tuple[str, bytes]]) -> None:
    """Each call is an item and the operation's arguments. With none it is withdrawn."""
    for item, arguments in calls:
        if arguments:
            OPERATIONS[name].decode_arguments(arguments)  # At the end it is too late to refuse.
            DEFERRED.put(shard, name, subject, item, value=(name, arguments))
        else:
            DEFERRED.delete(shard, name, subject, item)


@operation("importing.end")
def end_import(shard: Shard, index: int) -> None:
    for key, _ in DEFERRED.table.under(shard):
        shard.atomically(_run_deferred, shard, key)
        shard.pause()
    if is_importing(shard):
        for server, room_ids in owed_rooms(shard, index).items():
            post(shard, mark_absent, server, room_ids)
            shard.pause()
    set_importing(shard, False)
    GROUPS.drop(shard, b"", b"\xff")
    for table in (ROOM_CURSORS.table, LEFT_OUT_EVENTS.table, LATEST_RUN.table):
        for key, _ in table.under(shard):
            table.delete(shard, key)
            shard.pause()


def _run_deferred(shard: Shard, key: bytes) -> None:
    if stored := DEFERRED.table.get(shard, key):
        DEFERRED.table.delete(shard, key)
        name, arguments = DEFERRED.decode(stored)
        OPERATIONS[name](shard, *OPERATIONS[name].decode_arguments(arguments))


@operation("importing.mark_absent", is_postable=True)
def mark_absent(shard: Shard, server: str, room_ids: list[str]) -> None:
    """So that a sender catches the server up on these rooms' debts."""
    write_off(shard, server, dict.fromkeys(room_ids), [])
