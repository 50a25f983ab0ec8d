"""The compacted answer: what we say, signed, in place of history that we have dropped."""

from cairn.protocol.canonical import JsonObject
from cairn.protocol.signing import SigningKey, sign_json
from cairn.rooms.model import Checkpoint, Compacted, Unknown
from cairn.rooms.store.checkpoints import hash_of

COMPACTED_KEY = "coop.kettleworth.compacted"
MAX_CANDIDATES = 32


def compacted_answer(
    room_id: str | None, event_id: str | None, reason: Compacted | Unknown | Checkpoint
) -> JsonObject | None:
    """The unsigned statement. None for an ID that we can be sure we never saw.

    A bare checkpoint is for a list that comes back short. The caller has checked that the asker
    could have seen what is gone.
    """
    status, checkpoint = "compacted", None
    if isinstance(reason, Checkpoint):
        checkpoint = reason
    elif isinstance(reason, Compacted) or reason.may_have_expired:
        checkpoint = reason.checkpoint
        status = "unknown_or_expired" if isinstance(reason, Unknown) else status
    else:
        return None
    statement: JsonObject = {"version": 1, "status": status}
    if checkpoint is not None:
        room_id = checkpoint.room_id
        if checkpoint.is_withheld:
            statement["checkpoint_ref"] = {"number": checkpoint.number, "hash": hash_of(checkpoint)}
        else:
            statement["checkpoint"] = checkpoint.body()
    if room_id is not None:
        statement["room_id"] = room_id
    if event_id is not None:
        statement["event_id"] = event_id
    return statement


def roomless_answer(event_id: str, candidates: list[Checkpoint]) -> JsonObject:
    """For an unknown ID in a request that names no room, with the checkpoints that may cover it."""
    return {
        "version": 1,
        "status": "unknown_or_expired",
        "event_id": event_id,
        "checkpoints": [each.body() for each in candidates[:MAX_CANDIDATES]],
        "limited": len(candidates) > MAX_CANDIDATES,
    }


def sign_answer(statement: JsonObject, key: SigningKey) -> JsonObject:
    """A checkpoint is signed by itself too, so that it can be passed on alone."""
    if "checkpoint" in statement:
        statement = {**statement, "checkpoint": sign_json(statement["checkpoint"], key)}
    if "checkpoints" in statement:
        signed = [sign_json(each, key) for each in statement["checkpoints"]]
        statement = {**statement, "checkpoints": signed}
    return sign_json(statement, key)
