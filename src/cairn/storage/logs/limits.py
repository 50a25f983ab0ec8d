"""What every log refuses, so that code which works on one works on the other."""

from collections.abc import Sequence

from cairn.storage.log import MAX_COMMIT_BYTES, MAX_COMMIT_OPERATIONS, Change

ANSWER_TIMEOUT_S = 2.0


def measure_commit(changes: Sequence[Change]) -> int:
    """The bytes in a commit. Raises `ValueError` if it is past the limits."""
    operations = size = 0
    for change in changes:
        for pairs in (change.expect, change.put, change.delete):
            operations += len(pairs)
            for key, other in pairs:
                size += len(key) + len(other or b"")
    if max(operations, len(changes)) > MAX_COMMIT_OPERATIONS or size > MAX_COMMIT_BYTES:
        raise ValueError(f"A commit of {operations} operations and {size} bytes is too large")
    return size
