"""`cairn verify`: a room against its own stored bytes and a peer, and a shard's fragments."""

from http import HTTPStatus

from msgspec import Struct

from cairn.cluster import directory
from cairn.cluster.front import Front
from cairn.cluster.shard.blobs import listed_blobs
from cairn.cluster.shard.operations import operation, shard_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.site import Site
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, RemoteError
from cairn.federation.outside import remote
from cairn.federation.signer import Signer
from cairn.protocol.signing import verify_json
from cairn.rooms.compaction.auditing import StateBefore, states_at_cut
from cairn.rooms.compaction.digest import StateDigest
from cairn.rooms.compaction.operations import Verification, verify_room
from cairn.rooms.repair.operations import unconfirmed_states, verify_anchors, verify_further
from cairn.runtime.errors import Unavailable
from cairn.services.history.checkpoints import signed_checkpoints
from cairn.storage.log import single
from cairn.storage.vault import BlobMissing

MAX_STATE_IDS_BYTES = 256 << 20
PEER_TIMEOUT_S = 120.0
COUNTS_FROM_LEVEL = 8


class _StateIds(Struct):
    pdu_ids: list[str]


class RoomCheck(Struct):
    verification: Verification
    was_compared: bool
    unconfirmed_states: int | None
    """None if they were not counted."""


class ShardCheck(Struct):
    blobs: int
    problems: list[str]


async def check_room(
    front: Front, room_id: str, peer: str | None, anchors: str | None = None
) -> RoomCheck:
    """Without `anchors`, each stored event's anchor is looked up, which is slow in a large room.

    "true" reads all the shard's anchors instead. "later" leaves that to `check_fragments`, which
    does it once for every room.
    """
    result = await (
        _check_in_pieces(front, room_id)
        if anchors in ("true", "later")
        else front.cluster.call(verify_room, room_id)
    )
    unconfirmed = None
    if anchors in ("true", "later") and front.cluster.view.level >= COUNTS_FROM_LEVEL:
        unconfirmed = await front.cluster.call(unconfirmed_states, room_id)
    if anchors == "true":
        index = shard_of(room_id, front.cluster.shard_count)
        found = await _check_anchors(front, index, room_id)
        result.problems += [problem.removeprefix(f"{room_id}: ") for problem in found]
    key = front.service(Signer).key
    for checkpoint in await signed_checkpoints(front, room_id, 0):
        if not verify_json(checkpoint, key.server_name, key.key_id, key.public_key):
            result.problems.append(f"The signature of checkpoint {checkpoint['number']} is wrong")
    states = await front.cluster.call(states_at_cut, room_id, peer) if peer else None
    was_compared = False
    for state in states or ():
        try:
            if peer and (problem := await _compare(front, room_id, peer, state)):
                result.problems.append(problem)
            was_compared = True
        except RemoteError as error:
            # A peer may lack an event: it joined later, has dropped it, or has yet to be sent it.
            if not (isinstance(error, Refused) and error.remote_status == HTTPStatus.NOT_FOUND):
                reason = f"The state at {state.event_id} could not be compared: {error.message}"
                result.problems.append(reason)
    return RoomCheck(result, was_compared, unconfirmed)


async def _check_in_pieces(front: Front, room_id: str) -> Verification:
    while True:
        result = await front.cluster.call(verify_room, room_id, False, True)
        while piece := await front.cluster.call(verify_further, room_id):
            found, has_more = piece
            if not has_more:
                result.problems += [each for each in found if each not in result.problems]
                return result


async def _check_anchors(front: Front, index: int, room_id: str | None = None) -> list[str]:
    while (problems := await front.cluster.call(verify_anchors, index, room_id)) is None:
        pass
    return problems


async def check_fragments(front: Front, index: int) -> ShardCheck:
    access = front.service(Site).access

    async def live_blobs() -> set[str]:
        (rows,) = await access.log.read([single(directory.manifest_key(index))])
        return {*directory.parse_manifest(rows).blobs(), *await front.cluster.call(_listed, index)}

    names, faults = await live_blobs(), {}
    for name in sorted(names):
        try:
            if damaged := await access.vault.audit(name):
                faults[name] = f"Blob {name} has {damaged} damaged or missing fragments"
        except BlobMissing:
            faults[name] = f"Blob {name} is missing"
        except Unavailable:
            # With a node down, that is all that the vault can say of a blob that was deleted.
            if name in await live_blobs():
                raise
    # A blob that was replaced while we looked is no fault.
    still_live = await live_blobs() if faults else names
    problems = [fault for name, fault in faults.items() if name in still_live]
    return ShardCheck(len(names), problems + await _check_anchors(front, index))


@operation("budget.listed")
def _listed(shard: Shard, index: int) -> list[str]:
    with shard.in_background():
        return list(listed_blobs(shard))


async def _compare(front: Front, room_id: str, peer: str, ours: StateBefore) -> str | None:
    uri = endpoint("v1/state_ids/{}", room_id, query={"event_id": ours.event_id})
    theirs = await remote(front).call(
        peer, "GET", uri, _StateIds, timeout_s=PEER_TIMEOUT_S, limit=MAX_STATE_IDS_BYTES
    )
    digest = StateDigest()
    for event_id in set(theirs.pdu_ids):
        digest.add(event_id)
    if digest.finish() == ours.digest:
        return None
    sizes = f"{digest.count} entries to our {ours.state_events}"
    return f"{peer} has another state before {ours.event_id}, with {sizes}"
