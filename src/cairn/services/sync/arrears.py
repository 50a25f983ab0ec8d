"""What a token has passed and its device still lacks, room by room.

A room with more than one reply can hold has a cursor in `unlisted`. One that could not be read is
`owed`, and is sent whole once it can be. A token must stay short, so both lists are bounded. A room
that finds no place puts itself and its shard's later rooms in the `backlog`, from which they become
`owed` as places fall free.
"""

from collections.abc import Callable

from cairn.accounts.memberships import PENDING, Membership
from cairn.rooms.sync.unlisted import Former
from cairn.services.sync.harvest import Fetched
from cairn.services.sync_tokens import LOST, MAX_NAMED_ROOMS, Token

ShardOf = Callable[[str], int]


def afresh(old: Token, home: int, era: int, shard_of: ShardOf) -> Token:
    """For a token whose place in its user's own shard is lost. It keeps only where it had been."""
    former = {shard: _place_in(old, shard, shard_of) for shard in (home, *old.shards)} | old.former
    return Token(
        eras={home: era}, tags=old.tags, unlisted=old.unlisted, former=former, imported=old.imported
    )


def former_in(token: Token, shard: int) -> Former | None:
    """None if the token has passed through a release that kept no such thing."""
    if shard in token.former or (LOST in token.streams and (token.former or token.imported)):
        return Former(*token.former.get(shard, (0, 0)), token.imported)
    return None


def can_go_on(held: Membership) -> bool:
    """A room that was left waits while it has an invite or a knock, which `leave` would end."""
    return held.membership == "join" or not (held.membership in PENDING or held.is_forgotten)


def note_answer(
    token: Token, shard: int, fetched: Fetched, rooms: dict[str, Membership], shard_of: ShardOf
) -> bool:
    """Before the token takes the answer's position. Returns whether the shard has more to tell."""
    answer = fetched.answer
    unfinished = {n.room_id: n.unlisted for n in (*answer.joined, *answer.left) if n.unlisted}
    if not (unfinished or answer.failed or token.unlisted or token.owed):
        return False
    for room_id in [each for each in token.unlisted if shard_of(each) == shard]:
        is_replaced = room_id in fetched.continued and room_id not in answer.failed
        if is_replaced or room_id not in rooms or rooms[room_id].is_forgotten:
            del token.unlisted[room_id]
    overflow = []
    # Those that had a place keep it.
    for room_id in sorted(unfinished, key=lambda each: each not in fetched.continued):
        if room_id in token.unlisted or len(token.unlisted) < MAX_NAMED_ROOMS:
            token.unlisted[room_id] = unfinished[room_id].plus(token.unlisted.get(room_id))
        else:
            overflow.append(room_id)
    joined = {tail.room_id for tail in fetched.tails}
    fetched.gaps = [each for each in answer.failed if each in joined and each not in token.owed]
    failed = sorted(answer.failed, key=lambda each: each not in token.owed)
    token.owed = [each for each in token.owed if shard_of(each) != shard] + failed
    overflow += token.owed[MAX_NAMED_ROOMS:]
    del token.owed[MAX_NAMED_ROOMS:]
    if overflow:
        token.backlog[shard] = min(*overflow, token.backlog.get(shard, overflow[0]))
    if overflow or failed:
        token.former.setdefault(shard, _place_in(token, shard, shard_of))
    waiting = (rooms.keys() & token.unlisted.keys()).difference(failed)
    return any(can_go_on(rooms[room_id]) for room_id in waiting)


def take_from_backlog(token: Token, shard: int, rooms: dict[str, Membership]) -> bool:
    """Returns whether more rooms are now owed. Each may need a place in either list."""
    free = max(0, MAX_NAMED_ROOMS - len({*token.owed, *token.unlisted}))
    first, (since, _) = token.backlog.pop(shard), token.former.get(shard, (0, 0))
    waiting = sorted(
        room_id
        for room_id, held in rooms.items()
        if room_id >= first and room_id not in token.owed and not held.is_forgotten
        if held.membership == "join" or held.room_position > since
    )
    token.owed += waiting[:free]
    if waiting[free:]:
        token.backlog[shard] = waiting[free]
    return bool(waiting[:free])


def forget_former(token: Token, shard_of: ShardOf) -> None:
    """Of the shards that have nothing left to send whole."""
    unsettled = {*map(shard_of, token.owed), *token.backlog}
    if LOST in token.streams:
        unsettled.update(token.behind)
    token.former = {shard: place for shard, place in token.former.items() if shard in unsettled}
    if not unsettled:
        token.imported = ""


def _place_in(token: Token, shard: int, shard_of: ShardOf) -> tuple[int, int]:
    held = [at for room_id, (at, _) in token.held.items() if shard_of(room_id) == shard]
    return min([token.shards.get(shard, 0), *held]), token.eras.get(shard, 0)
