"""Batches of updates of members' devices and cross-signing keys.

A copy of a transaction can land after its sender's successor has delivered newer ones. Synapse
believes an old update, and so lists a device that has signed out, unless it knows the transaction
for a repeat. So the shard of the server's name stores each batch before it is sent. Every sender
makes the same transaction of it, and the next batch is sealed only once the server has taken it.
"""

from msgspec import Struct
from msgspec.structs import replace

from cairn.cluster.budget.reservations import charge, release
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical
from cairn.rooms.outbox.outbound_rows import DurableEdu
from cairn.runtime.clock import now_ms


class KeyBatch(Struct, array_like=True):
    sealed_ms: int
    updates: list[DurableEdu]

    @property
    def size(self) -> int:
        return sum(len(update.json) for update in self.updates)


OPEN_BATCHES = Records(
    183, "open key batches", KeyBatch, Retention(Keep.QUEUE, "One a server at most.", (OUTBOUND,))
)
_A_SERVER = Retention(Keep.FLOOR, "A row a server.")
MARKS = Records(184, "marks of key updates", dict[int, tuple[int, int]], _A_SERVER)
"""For each shard, the place in its log of the last update that was sealed or parked."""


def without_repeats(shard: Shard, server: str, edus: list[DurableEdu]) -> list[DurableEdu]:
    """Leaves out the updates that any sender has handed in before. The caller keeps the rest."""
    marks, fresh = MARKS.get(shard, server) or {}, []
    for edu in edus:
        if edu.place is None:
            fresh.append(edu)
        elif edu.place[1:] > marks.get(edu.place[0], (0, 0)):
            marks[edu.place[0]] = edu.place[1:]
            fresh.append(edu)
    if any(edu.place for edu in fresh):
        MARKS.put(shard, server, value=marks)
    return fresh


def seal(shard: Shard, server: str, updates: list[DurableEdu]) -> KeyBatch | None:
    """The server must have no open batch."""
    if not updates:
        return None
    OPEN_BATCHES.put(shard, server, value=(batch := KeyBatch(now_ms(), newest(updates))))
    charge(shard, OUTBOUND, server, batch.size)
    return batch


@operation("key_updates.close_batch")
def close_batch(shard: Shard, server: str, sealed_ms: int) -> None:
    if (batch := OPEN_BATCHES.get(shard, server)) and batch.sealed_ms == sealed_ms:
        OPEN_BATCHES.delete(shard, server)
        release(shard, OUTBOUND, server, batch.size)


def newest(updates: list[DurableEdu]) -> list[DurableEdu]:
    """One for each device and identity, as Synapse takes a transaction's EDUs in any order.

    The chain of `prev_id` is closed over those left out, or the server would fetch the whole list.
    """
    kept: dict[tuple[str, object], tuple[DurableEdu, JsonObject]] = {}
    for update in updates:
        edu = decode_object(update.json)
        older = kept.pop(key := (update.subject, edu["content"].get("device_id")), None)
        kept[key] = update, edu
        if older and "stream_id" in (gone := older[1]["content"]):
            for (subject, _), (_, later) in kept.items():
                if subject == update.subject and later["content"]["prev_id"] == [gone["stream_id"]]:
                    later["content"]["prev_id"] = gone["prev_id"]
    return [replace(update, json=encode_canonical(edu)) for update, edu in kept.values()]
