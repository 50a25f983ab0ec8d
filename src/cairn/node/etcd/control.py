"""The calls with which a supervisor runs its own member of etcd."""

from collections.abc import Callable, Sequence
from math import inf
from typing import Any

import grpc
from aetcd import rpc

from cairn.node.etcd.seats import Add, Readdress, Remove, Seat, Step
from cairn.runtime.clock import elapsed_s
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Span
from cairn.storage.logs.etcd_channel import EtcdChannel, EtcdTls
from cairn.storage.logs.etcd_requests import commit_request, read_request, require_open, voters_in

CALL_TIMEOUT_S = 3.0
QUICK_TIMEOUT_S = 0.7
DEFRAGMENT_TIMEOUT_S = 120.0
LONGEST_BACKOFF_MS = 100
RECENT_S = 1.2
"""A little longer than the rest between two probes of the pulse."""
_SCHEME = "https://"


class Control:
    """Every method raises `Unavailable` if the member fails or refuses."""

    def __init__(self, address: str, own: Callable[[], EtcdTls]) -> None:
        self._channel = EtcdChannel(address, own, LONGEST_BACKOFF_MS)
        self.is_defragmenting = False
        self.up_to_date_at = -inf
        """When the last successful `read` began."""
        self._status: Any = None
        self._status_at = -inf

    async def status(self, timeout_s: float = QUICK_TIMEOUT_S) -> Any:
        began = elapsed_s()
        status = await _call(self._channel.stubs.maintenance.Status, rpc.StatusRequest(), timeout_s)
        self._status, self._status_at = status, began
        return status

    async def recent_status(self) -> Any:
        """For deciding whether periodic work is due. It may be a second old."""
        return self._status if elapsed_s() < self._status_at + RECENT_S else await self.status()

    async def read(self, key: bytes) -> bytes | None:
        """Succeeds only if there is a quorum, and this member has all that it has committed."""
        began = elapsed_s()
        reply = await _call(self._channel.stubs.keys.Range, rpc.RangeRequest(key=key))
        self.up_to_date_at = began
        return next((row.value for row in reply.kvs), None)

    async def read_spans(self, spans: Sequence[Span], revision: int) -> Any:
        return require_open(
            await _call(self._channel.stubs.keys.Txn, read_request(spans, revision=revision))
        )

    async def commit(self, change: Change, *, is_loading: bool = False) -> bool:
        """A change that `is_loading` may be made before the generation is open."""
        request = commit_request([change])
        if is_loading:
            del request.compare[:]
        reply = require_open(await _call(self._channel.stubs.keys.Txn, request))
        return bool(reply.responses[0].response_txn.succeeded)

    async def seats(self) -> list[Seat]:
        reply = await _call(self._channel.stubs.cluster.MemberList, rpc.MemberListRequest())
        return [Seat(m.ID, m.peerURLs[0].removeprefix(_SCHEME), m.isLearner) for m in reply.members]

    async def voters(self) -> list[str]:
        reply = await _call(self._channel.stubs.cluster.MemberList, rpc.MemberListRequest())
        return voters_in(reply)

    async def take(self, step: Step) -> None:
        match step:
            case Remove(member_id):
                await _call(
                    self._channel.stubs.cluster.MemberRemove, rpc.MemberRemoveRequest(ID=member_id)
                )
            case Readdress(member_id, address):
                update = rpc.MemberUpdateRequest(ID=member_id, peerURLs=[_SCHEME + address])
                await _call(self._channel.stubs.cluster.MemberUpdate, update)
            case Add(address):
                addition = rpc.MemberAddRequest(peerURLs=[_SCHEME + address], isLearner=True)
                await _call(self._channel.stubs.cluster.MemberAdd, addition)

    async def promote(self, member_id: int) -> None:
        await _call(
            self._channel.stubs.cluster.MemberPromote, rpc.MemberPromoteRequest(ID=member_id)
        )

    async def hand_over(self, member_id: int) -> None:
        await _call(
            self._channel.stubs.maintenance.MoveLeader, rpc.MoveLeaderRequest(targetID=member_id)
        )

    async def compact(self, revision: int, is_physical: bool = False) -> None:
        """If `is_physical`, it returns only once this member has removed the old revisions."""
        request = rpc.CompactionRequest(revision=revision, physical=is_physical)
        await _call(self._channel.stubs.keys.Compact, request)

    async def defragment(self) -> None:
        self.is_defragmenting = True
        try:
            await _call(
                self._channel.stubs.maintenance.Defragment,
                rpc.DefragmentRequest(),
                DEFRAGMENT_TIMEOUT_S,
            )
        finally:
            self.is_defragmenting = False

    async def close(self) -> None:
        await self._channel.close()


async def _call(method: Any, request: Any, timeout_s: float = CALL_TIMEOUT_S) -> Any:
    try:
        return await method(request, timeout=timeout_s)
    except grpc.aio.AioRpcError as error:
        raise Unavailable(f"etcd: {error.details()}") from None
