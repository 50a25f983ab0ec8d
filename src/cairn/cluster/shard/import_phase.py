"""Whether a shard is being filled from another homeserver's database.

What is stored then has happened already, so it must make no new event and tell nobody.
"""

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention

IMPORTING = Records(590, "import under way", bool, Retention(Keep.FLOOR, "One row."))
"""False once an import has ended."""


class ImportPhase:
    def __init__(self, shard: Shard) -> None:
        self.is_on = IMPORTING.get(shard)
        """None if the shard never had one."""


def is_importing(shard: Shard) -> bool:
    return bool(shard.local(ImportPhase).is_on)


def has_imported(shard: Shard) -> bool:
    """Whether an import has begun, or has ended."""
    return shard.local(ImportPhase).is_on is not None


def set_importing(shard: Shard, is_on: bool) -> None:
    IMPORTING.put(shard, value=is_on)
    shard.local(ImportPhase).is_on = is_on
