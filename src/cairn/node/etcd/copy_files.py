"""A node's copy of the log as it lies on disk, under `log/etcd`. Every part has checksums.

    member/wal/    etcd's write-ahead files
    member/base    the rows as of an earlier entry, so that older write-ahead files can go
    previous       the whole copy of the last generation, until this member has the rows itself
    generation     the highest number, and all marks, of the generations that the node began

etcd's database is only a cache of the first two. `python -m` of this module *folds* the committed
entries into the base.
"""

import os
import shutil
import sys
from collections.abc import Collection
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace
from xxhash import xxh3_64_digest

from cairn.cluster.deployment.home import write_whole
from cairn.cluster.roster import NodeEntry
from cairn.node.etcd import wal
from cairn.node.etcd.database import read_database
from cairn.node.etcd.recovery import Generation, LogCopy, covering
from cairn.node.etcd.replay import Image, replay
from cairn.node.etcd.wal import DamagedCopy, WriteAheadLog
from cairn.storage.files import sync_directory
from cairn.storage.logs.etcd_requests import OPEN_KEY

T = TypeVar("T")

GENERATION_KEY = b"n/generation"
"""The first row of every generation."""
BASE, PREVIOUS, KNOWN = "member/base", "previous", "generation"
NO_BASE_EXIT_CODE = 3
_CHECKSUM_BYTES = 8


class Copy(msgspec.Struct, frozen=True):
    summary: LogCopy | None = None
    rows: dict[bytes, bytes] = {}
    """Without the two that name and open their generation."""
    seats: list[int] = []
    is_torn: bool = False


def read_copy(data: Path, nodes: Collection[NodeEntry] = ()) -> Copy:
    """It includes entries not known to be committed, as a follower is the last to learn of that.

    Raises `DamagedCopy` or `OSError`.
    """
    log = wal.read(data)
    if not log.member_id:
        return _read_previous(data)
    image = _rebuild(data, log, log.last_index, may_use_database=True)
    if image is None or image.position[1] < log.commit:
        raise DamagedCopy(f"{data} lacks the rows on which its write-ahead files build")
    named, rows = image.rows.get(GENERATION_KEY), lasting_rows(image)
    if not rows or (named and OPEN_KEY not in image.rows):
        previous = _read_previous(data)
        return replace(previous, seats=[*previous.seats, log.member_id], is_torn=log.is_torn)
    generation = msgspec.msgpack.decode(named, type=Generation) if named else Generation()
    electorates, placeholders = wal.membership(data, log, nodes)
    summary = LogCopy(generation, image.position, electorates, placeholders, image.is_verified)
    return Copy(summary, rows, [log.member_id], log.is_torn)


def lasting_rows(image: Image) -> dict[bytes, bytes]:
    return {key: row for key, row in image.rows.items() if key not in (GENERATION_KEY, OPEN_KEY)}


def generation_row(generation: Generation) -> tuple[bytes, bytes]:
    return GENERATION_KEY, msgspec.msgpack.encode(generation, order="deterministic")


def known_generation(data: Path) -> Generation:
    return _load(data / KNOWN, Generation) or Generation()


def prepare_for(data: Path, generation: Generation, kept: Copy) -> None:
    """Make room for a new member. After a crash at any step, the old copy or `kept` is found."""
    data.mkdir(mode=0o700, parents=True, exist_ok=True)
    for blank in (data / "member" / "wal").glob("*.tmp"):  # The disk may have no other room.
        blank.unlink()
    _store(data / KNOWN, covering([known_generation(data), generation]))
    _store(data / PREVIOUS, kept)
    shutil.rmtree(doomed := data / "erasing", ignore_errors=True)
    if (data / "member").exists():
        (data / "member").rename(doomed)
    for folder in (data, data.parent):
        sync_directory(folder)
    for path in set(data.iterdir()) - {data / KNOWN, data / PREVIOUS}:
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def drop_previous(data: Path) -> None:
    (data / PREVIOUS).unlink(missing_ok=True)


def has_base(data: Path, log: WriteAheadLog) -> bool:
    """It has none after the leader has sent a snapshot in place of entries."""
    return _rebuild(data, log, 0, may_use_database=False) is not None


def fold(data: Path, *, is_stopped: bool) -> bool:
    """Bring the base up to the last committed entry. False if there is no base to start from."""
    log = wal.read(data)
    image = _rebuild(data, log, min(log.commit, log.last_index), may_use_database=is_stopped)
    if image is None or not log.member_id:
        return False
    store_base(data, image)
    return True


def store_base(data: Path, image: Image) -> None:
    for unfinished in (data / "member").glob(".base.*"):
        unfinished.unlink()
    _store(data / BASE, image)


def parse(content: bytes, kind: type[T]) -> T | None:
    """What one of these files holds, or None if it is damaged."""
    body = memoryview(content)[_CHECKSUM_BYTES:]
    is_sound = xxh3_64_digest(body) == content[:_CHECKSUM_BYTES]
    return msgspec.msgpack.decode(body, type=kind) if is_sound else None


def _rebuild(
    data: Path, log: WriteAheadLog, through: int, *, may_use_database: bool
) -> Image | None:
    for base in (_load(data / BASE, Image), Image(log.cluster_id)):
        if base and (image := replay(base, log, through)):
            return image
    stored = read_database(data, log) if may_use_database else None
    return stored and replay(stored, log, through)


def _read_previous(data: Path) -> Copy:
    path = data / PREVIOUS
    if (copy := parse(path.read_bytes(), Copy) if os.path.lexists(path) else Copy()) is None:
        raise DamagedCopy(f"{path} fails its checksum")
    return copy


def _load(path: Path, kind: type[T]) -> T | None:
    try:
        return parse(path.read_bytes(), kind)
    except OSError:
        return None


def _store(path: Path, value: object) -> None:
    body = msgspec.msgpack.encode(value)
    write_whole(path, xxh3_64_digest(body) + body)


if __name__ == "__main__":
    try:
        has_folded = fold(Path(sys.argv[1]), is_stopped="--stopped" in sys.argv[2:])
    except (OSError, DamagedCopy) as error:
        sys.exit(f"The log's base cannot be brought up to date: {error}")
    sys.exit(0 if has_folded else NO_BASE_EXIT_CODE)
