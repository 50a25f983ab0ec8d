"""Asking moderators' servers whether they have removed a member of ours. See `moderators`."""

from cairn.cluster.front import Front
from cairn.federation.errors import RemoteError
from cairn.federation.fetch.front.source import Source
from cairn.federation.fetch.shard.moderators import Question, are_judged
from cairn.protocol.building import MAX_CITED_PARENTS


async def all_vouch(front: Front, sources: list[Source], room_id: str, question: Question) -> bool:
    """Raises `RemoteError` if one is silent, unless another denies."""
    failure = None
    for source in sources:
        try:
            if not await vouches(front, source, room_id, question):
                return False
        except RemoteError as error:
            failure = error
    if failure:
        raise failure
    return True


async def vouches(front: Front, source: Source, room_id: str, question: Question) -> bool:
    """A passing fault raises `RemoteError`."""
    for user_id, wanted in question.readers.items():
        parents, auth_events = await source.cited_for(user_id)
        if not set(wanted) <= set(auth_events):
            return False
        names_all = 0 < len(parents) < MAX_CITED_PARENTS
        if names_all and await front.cluster.call(are_judged, room_id, parents):
            return True
    return question.is_complete
