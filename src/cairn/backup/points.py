"""What a backup consists of: a point, and the increments that a continuous one adds to it."""

from datetime import UTC, datetime

import msgspec

from cairn.cluster.directory import Head, Manifest


def name_of_instant(instant_ms: int) -> str:
    instant = datetime.fromtimestamp(instant_ms // 1000, UTC)
    return f"{instant:%Y-%m-%dT%H%M%S}.{instant_ms % 1000:03d}Z"


class ShardCopy(msgspec.Struct, frozen=True):
    """All of a shard's records are in the manifest's blobs, so it needs no log."""

    head: Head
    manifest: Manifest
    catalogue: dict[str, int] = {}
    """The other blobs that the shard's rows name, and their sizes."""

    def blobs(self) -> set[str]:
        return self.manifest.blobs() | self.catalogue.keys()


class Point(msgspec.Struct, frozen=True, kw_only=True):
    """The server at one instant."""

    data_format: int
    """That of the cluster's directory."""
    taken_ms: int
    cluster_id: str
    """As in the name of the directory that has its blobs."""
    server_name: str
    last_epoch: int
    shards: list[ShardCopy]
    signing_key: bytes
    rotations: bytes | None
    settings: bytes
    series: str = ""
    """The same for the points of a continuous backup that follow from one another."""
    extended_ms: int = 0
    """The instant of its last increment, once those have been added to it."""
    lost: list[str] = []
    """Blobs that the shards list, but that the server itself had lost."""

    @property
    def instant_ms(self) -> int:
        return self.extended_ms or self.taken_ms

    @property
    def name(self) -> str:
        return name_of_instant(self.taken_ms)

    def blobs(self) -> set[str]:
        return set[str]().union(*(shard.blobs() for shard in self.shards))

    def saved_blobs(self) -> set[str]:
        return self.blobs().difference(self.lost)

    def warnings(self) -> list[str]:
        if not self.lost:
            return []
        return [
            f"The server had lost {len(self.lost)} of its blobs, such as {self.lost[0]}, so the "
            "backup lacks them too. cairn verify lists them. The last backup that lacks none is "
            "kept, if there is one."
        ]

    def archived_bytes(self) -> int:
        return sum(self.archived_by_shard())

    def archived_by_shard(self) -> list[int]:
        return [s.manifest.snapshot_bytes + s.manifest.segment_bytes() for s in self.shards]

    def catalogued_bytes(self) -> int:
        return sum(sum(shard.catalogue.values()) for shard in self.shards)


class Growth(msgspec.Struct, array_like=True, frozen=True):
    """The next records of one shard."""

    index: int
    head: Head
    records: list[bytes]
    catalogue: dict[str, int | None]
    """The blobs that they list, with their sizes, and those that they drop."""


class Increment(msgspec.Struct, frozen=True):
    """From one instant to the next."""

    taken_ms: int
    rotations: bytes | None
    growths: list[Growth]
