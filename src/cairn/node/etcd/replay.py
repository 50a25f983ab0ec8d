"""Working out the log's rows from its entries, as etcd would. Pure: no I/O and no clock."""

from bisect import bisect_left, insort
from collections.abc import Iterator
from typing import Any

import msgspec
from aetcd import rpc

from cairn.node.etcd.wal import WriteAheadLog, decode_fields

_PUT, _DELETE, _TRANSACTION, _ALARM, _REQUEST_HEADER = 4, 5, 6, 10, 100
"""Fields of etcd's InternalRaftRequest."""


class Image(msgspec.Struct, frozen=True):
    """All rows of one cluster of etcd, as they stood after one entry."""

    cluster_id: int
    position: tuple[int, int] = (0, 0)
    rows: dict[bytes, bytes] = {}
    is_verified: bool = True
    """Otherwise the rows rest on etcd's database, which has no checksums."""
    is_barred: bool = False
    """etcd's corruption alarm refuses every write. Before format 6, Cairn raised it on purpose."""


def replay(image: Image, log: WriteAheadLog, through: int) -> Image | None:
    """The image after the entry at `through`, or None if the log does not follow on from it."""
    (term, index), first = image.position, log.start[1]
    if image.cluster_id != log.cluster_id or index < first or log.term_at(index) > term:
        return None
    if index >= through or 0 < log.term_at(index) < term:  # The latter is a tail that was replaced.
        return image
    rows, is_barred = _Rows(image.rows), image.is_barred
    for _, entry in log.entries[index - first : through - first]:
        request = decode_fields(entry)
        if _REQUEST_HEADER not in request:  # It is empty, or for etcd's list of its members.
            continue
        if _ALARM in request:
            alarm = rpc.AlarmRequest.FromString(request[_ALARM])
            if alarm.alarm == rpc.CORRUPT and alarm.action != rpc.AlarmRequest.GET:
                is_barred = alarm.action == rpc.AlarmRequest.ACTIVATE
        elif is_barred:
            continue
        elif _TRANSACTION in request:
            rows.transact(rpc.TxnRequest.FromString(request[_TRANSACTION]))
        elif _PUT in request:
            rows.put(rpc.PutRequest.FromString(request[_PUT]))
        elif _DELETE in request:
            rows.delete(rpc.DeleteRangeRequest.FromString(request[_DELETE]))
    position = log.term_at(through), through
    return Image(image.cluster_id, position, rows.values, image.is_verified, is_barred)


class _Rows:
    def __init__(self, values: dict[bytes, bytes]) -> None:
        self.values = dict(values)
        self._keys = sorted(values)

    def transact(self, transaction: Any) -> None:
        """etcd judges every guard, nested ones too, before it makes the first write."""
        for operation in list(self._chosen(transaction)):
            if operation.HasField("request_put"):
                self.put(operation.request_put)
            elif operation.HasField("request_delete_range"):
                self.delete(operation.request_delete_range)

    def put(self, request: Any) -> None:
        if (key := request.key) not in self.values:
            insort(self._keys, key)
        self.values[key] = request.value

    def delete(self, request: Any) -> None:
        keys, end = self._keys, request.range_end or request.key + b"\0"
        first = bisect_left(keys, request.key)
        last = len(keys) if end == b"\0" else bisect_left(keys, end)
        for key in keys[first:last]:
            del self.values[key]
        del keys[first:last]

    def _chosen(self, transaction: Any) -> Iterator[Any]:
        holds = all(map(self._holds, transaction.compare))
        for operation in transaction.success if holds else transaction.failure:
            if operation.HasField("request_txn"):
                yield from self._chosen(operation.request_txn)
            else:
                yield operation

    def _holds(self, guard: Any) -> bool:
        match guard.target, guard.result, guard.version, guard.range_end:
            case rpc.Compare.VALUE, rpc.Compare.EQUAL, 0, b"":
                return bool(self.values.get(guard.key) == guard.value)
            case rpc.Compare.VERSION, rpc.Compare.EQUAL, 0, b"":
                return guard.key not in self.values
        raise ValueError("The log holds a guard that Cairn never writes")
