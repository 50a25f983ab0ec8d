"""Storing imported pushers, and the place from which they start."""

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.services.push.pushers import PROGRESS, PUSHERS, Pusher, read_pushers, remove_pusher
from cairn.services.sync_tokens import Token


@operation("importing.copy_pushers")
def copy_pushers(shard: Shard, user_id: str, pushers: list[Pusher]) -> None:
    for gone in {old.id for old in read_pushers(shard, user_id)} - {new.id for new in pushers}:
        remove_pusher(shard, user_id, *gone)
    if pushers:
        PUSHERS.put(shard, user_id, value=pushers)


@operation("importing.start_pushers")
def start_pushers_at(shard: Shard, index: int, now: list[tuple[int, int]]) -> None:
    """`now` has each shard's position and era."""
    token = Token(shard.position)
    for each, (position, era) in enumerate(now):
        token.shards[each], token.eras[each] = position, era
    text = token.text()
    for key, pushers in PUSHERS.under(shard):
        for pusher in pushers:
            PROGRESS.put(shard, *parts_of(key, str), *pusher.id, value=text)
        shard.pause()
