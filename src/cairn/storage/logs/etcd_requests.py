"""The log's calls as etcd transactions."""

from collections.abc import Iterator, Sequence
from typing import Any

from aetcd import rpc

from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Row
from cairn.storage.log import Change, Span

OPEN_KEY = b"\xff\xffopen"
"""A new generation of the log gets this row once it has all the others. Every call requires it."""
_OUTCOME_KEY = b"\xff\xffoutcome"
_LEAST_KEY = b"\0"
"""etcd has no empty key, and reads this one as "no bound" when it ends a range."""


def commit_request(changes: Sequence[Change]) -> Any:
    """One transaction that holds one for each change, so that each has its own guards."""
    request = _guarded()
    for change in changes:
        inner = request.success.add().request_txn
        inner.SetInParent()
        for key, value in change.expect:
            if value is None:
                inner.compare.add(key=key, target=rpc.Compare.VERSION, version=0)
            else:
                inner.compare.add(key=key, target=rpc.Compare.VALUE, value=value)
        for start, end in _deletions(change):
            deletion = inner.success.add().request_delete_range
            deletion.key, deletion.range_end = start, end
        for key, value in dict(change.put).items():
            put = inner.success.add().request_put
            put.key, put.value = key, value
    return request


def mark_outcomes(request: Any, mark: bytes) -> Span:
    """Make a commit leave this mark in one row, and in one more for each change that is made.

    Any member can then say what became of it. Each commit writes over the same rows.
    """
    for index, inner in enumerate([*(each.request_txn for each in request.success), request]):
        put = inner.success.add().request_put
        put.key, put.value = _outcome_key(index), mark
    return Span(_OUTCOME_KEY, _outcome_key(index + 1))


def shows_outcomes(rows: list[Row], mark: bytes, outcomes: Sequence[bool]) -> bool:
    expected = [_outcome_key(index) for index, is_made in enumerate([*outcomes, True]) if is_made]
    return [key for key, value in rows if value == mark] == expected


def _outcome_key(index: int) -> bytes:
    return _OUTCOME_KEY + index.to_bytes(2)


def read_request(spans: Sequence[Span], is_local: bool = False, revision: int = 0) -> Any:
    request = _guarded()
    for span in spans:
        wanted = request.success.add().request_range
        wanted.serializable, wanted.revision = is_local, revision
        wanted.key, wanted.limit = span.start or _LEAST_KEY, span.limit
        wanted.range_end = span.end if span.end > wanted.key else wanted.key
        if wanted.range_end == _LEAST_KEY:
            wanted.key = wanted.range_end = b"\1"
    return request


def require_open(reply: Any) -> Any:
    if not reply.succeeded:
        raise Unavailable("The log is still being loaded")
    return reply


def rows_of(responses: Any) -> list[list[Row]]:
    return [[(kv.key, kv.value) for kv in each.response_range.kvs] for each in responses]


def voters_in(member_list: Any) -> list[str]:
    """Each one's endpoint, which is empty if it has never run."""
    urls = [next(iter(each.clientURLs), "") for each in member_list.members if not each.isLearner]
    return [url.removeprefix("https://") for url in urls]


def _guarded() -> Any:
    request = rpc.TxnRequest()
    request.compare.add(key=OPEN_KEY, target=rpc.Compare.VALUE, value=b"")
    return request


def _deletions(change: Change) -> Iterator[tuple[bytes, bytes]]:
    """The ranges to delete, less the keys that are put: etcd refuses to do both to one key."""
    for start, end in change.delete:
        start = start or _LEAST_KEY
        for key in sorted(key for key, _ in change.put if start <= key < end):
            if start < key:
                yield start, key
            start = key + b"\0"
        if start < end:
            yield start, end
