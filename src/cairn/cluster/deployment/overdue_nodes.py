"""The nodes that a revocation has left off its list, as they were silent and had no reserve key.

They must be given new files. The log keeps their names for whichever node carries the revocation
on, and for the command that waits for it.
"""

import msgspec

from cairn.cluster.directory import decode, encode
from cairn.cluster.roster import Trust
from cairn.storage.log import Change, Log, read_key

_KEY = b"n/overdue"


class Overdue(msgspec.Struct, frozen=True):
    trust: str
    """The name of the list of keys that is being drawn. It holds for no other."""
    silent: list[str] = []


async def read_overdue(log: Log, trust: Trust) -> Overdue:
    stored, name = await read_key(log, _KEY), trust.name
    found = decode(stored, type=Overdue) if stored else None
    return found if found and found.trust == name else Overdue(name)


async def store_overdue(log: Log, overdue: Overdue) -> None:
    await log.commit([Change(put=[(_KEY, encode(overdue))])])
