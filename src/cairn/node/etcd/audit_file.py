"""What a member's last audit found, kept on disk so that damage done at rest can be recognised.

It lies in etcd's directory, so it is erased, copied and rolled back with the database.
"""

import contextlib
from collections.abc import Iterable
from pathlib import Path

import msgspec
from xxhash import xxh3_64_digest, xxh3_64_intdigest

AuditedRow = tuple[bytes, int, bytes]
"""A key, the revision that last wrote it, and its value."""

_CHECKSUM_BYTES = 8


class Findings(msgspec.Struct, frozen=True):
    member_id: int
    revision: int
    digests: frozenset[int]

    @classmethod
    def of(cls, member_id: int, revision: int, rows: Iterable[AuditedRow]) -> "Findings":
        return cls(member_id, revision, frozenset(map(_digest, rows)))

    def is_contradicted_by(self, member_id: int, revision: int, rows: Iterable[AuditedRow]) -> bool:
        """Whether a row has changed though nothing has written it."""
        if member_id != self.member_id or revision < self.revision:
            return False
        return any(row[1] <= self.revision and _digest(row) not in self.digests for row in rows)


def load(path: Path) -> Findings | None:
    with contextlib.suppress(OSError, msgspec.DecodeError):
        content = path.read_bytes()
        if xxh3_64_digest(body := content[_CHECKSUM_BYTES:]) == content[:_CHECKSUM_BYTES]:
            return msgspec.msgpack.decode(body, type=Findings)
    return None


def store(path: Path, findings: Findings) -> None:
    """It is not synced. An older one is as true, and a missing one only proves nothing."""
    body, scratch = msgspec.msgpack.encode(findings), path.with_suffix(".tmp")
    with contextlib.suppress(OSError):
        scratch.write_bytes(xxh3_64_digest(body) + body)
        scratch.replace(path)


def _digest(row: AuditedRow) -> int:
    return xxh3_64_intdigest(msgspec.msgpack.encode(row))
