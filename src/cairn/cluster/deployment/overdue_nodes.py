"""The nodes for which a revocation has stopped waiting.

It waits a while for a node that is leaving, as that would begin another, and for a silent one with
no reserve key to list, as that must then be given new files. One node times the wait, and keeps the
outcome in the log for its successor and for `cairn status`.
"""

import msgspec

from cairn.cluster.directory import decode, encode
from cairn.cluster.roster import Revocation
from cairn.storage.log import Change, Log, read_key

_KEY = b"n/overdue"


class Overdue(msgspec.Struct, frozen=True):
    trust: str
    """The name of the list of keys that is being drawn. It holds for no other."""
    silent: list[str] = []
    leaving: list[str] = []
    copied: list[str] = []
    """New fronts whose copy has another machine's next key, so that nothing need wait for them."""


async def read_overdue(log: Log, revocation: Revocation) -> Overdue:
    stored, name = await read_key(log, _KEY), revocation.trust.name
    found = decode(stored, type=Overdue) if stored else None
    return found if found and found.trust == name else Overdue(name)


async def store_overdue(log: Log, overdue: Overdue) -> None:
    await log.commit([Change(put=[(_KEY, encode(overdue))])])
