"""A shard's blobs in the vault, and the catalogue that says which of them are alive.

A blob is named for its shard and the epoch that wrote it. Only that epoch can publish it, by a
fenced commit, so an owner may delete any unlisted blob of its own epoch or an older one.

Epochs come round again when a cluster's disks are put back from a copy, so the name also has a
random part. Names from before that was added may stand for other bytes elsewhere: `may_recur`.
"""

import secrets
from itertools import count

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table

CATALOGUE = Table(3, "blobs", Retention(Keep.FLOOR, "A row for each live blob."))


class Staging:
    """Blobs that are written or being written, but may not be listed anywhere yet."""

    def __init__(self, shard: Shard) -> None:
        self.names: set[str] = set()
        self._stem = f"{folder_of(shard.index)}/{shard.epoch}-{secrets.token_hex(6)}-"
        self._numbers = count()

    def reserve(self) -> str:
        name = f"{self._stem}{next(self._numbers)}"
        self.names.add(name)
        return name


def folder_of(shard_index: int) -> str:
    return f"s{shard_index}"


def epoch_of(name: str) -> int:
    return int(name.partition("/")[2].partition("-")[0])


def was_written_by(name: str, last_epoch: int) -> bool:
    """By that epoch or an earlier one. False for a file that somebody has renamed by hand."""
    try:
        return epoch_of(name) <= last_epoch
    except ValueError:
        return False


def shard_of_blob(name: str) -> int:
    return int(name.partition("/")[0].removeprefix("s"))


def may_recur(name: str) -> bool:
    """Whether a copy that was made earlier must be compared before it is taken for this blob."""
    return name.count("-") == 1


def store_blob(shard: Shard, data: bytes) -> str:
    """Write a blob. It is swept away unless this same operation goes on to publish it."""
    staging = shard.local(Staging)
    name = staging.reserve()
    shard.call.cleanups.append(lambda: staging.names.discard(name))
    shard.wait(shard.host.vault.put(name, data))
    return name


def publish_blob(shard: Shard, name: str, size: int) -> None:
    if name not in shard.local(Staging).names:
        raise RuntimeError(f"Blob {name} is not staged")
    CATALOGUE.put(shard, name.encode(), size.to_bytes(8))


def condemn_blob(shard: Shard, name: str) -> None:
    """Unlist a blob. Its space comes back within seconds of the commit."""
    CATALOGUE.delete(shard, name.encode())
    shard.local(Staging).names.discard(name)
    shard.after_commit(lambda: shard.local(Condemned).names.append(name))


def listed_blobs(shard: Shard) -> dict[str, int]:
    """Each published blob and its size."""
    listed = {}
    for name, size in CATALOGUE.under(shard):
        listed[name.decode()] = int.from_bytes(size)
        shard.pause()
    return listed


@operation("cluster.catalogue_of")
def catalogue_of(shard: Shard, index: int) -> dict[str, int]:
    return listed_blobs(shard)


@operation("cluster.is_listed")
def is_listed(shard: Shard, index: int, name: str) -> bool:
    return CATALOGUE.get(shard, name.encode()) is not None


class Condemned:
    """Blobs whose removal is committed, for the archiver to delete."""

    def __init__(self, shard: Shard) -> None:
        self.names: list[str] = []
