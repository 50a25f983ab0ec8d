"""A small state machine for testing the shard runtime."""

import asyncio

from cairn.cluster.outbox import post
from cairn.cluster.shard.blobs import condemn_blob, publish_blob, store_blob
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.subscriptions.topics import Topic

BALANCES = Records(253, "test balances", int, Retention(Keep.FLOOR, "Only in tests."))
NOTES = Records(254, "test notes", bytes, Retention(Keep.FLOOR, "Only in tests."))
BALANCE = Topic("test balance", int, lambda shard, name: BALANCES.get(shard, name) or 0)


@operation("test.balance")
def balance(shard: Shard, name: str) -> int:
    return BALANCES.get(shard, name) or 0


@command("ledger.add", is_postable=True)
def add(shard: Shard, name: str, amount: int) -> int:
    total = balance(shard, name) + amount
    BALANCES.put(shard, name, value=total)
    shard.next_position()
    BALANCE.publish(shard, name, total, urgent=True)
    return total


@command("test.transfer")
def transfer(shard: Shard, source: str, target: str, amount: int) -> None:
    add(shard, source, -amount)
    post(shard, add, target, amount)


@command("test.add_around_a_wait")
def add_around_a_wait(shard: Shard, name: str) -> None:
    add(shard, name, 1)
    shard.wait(asyncio.sleep(0.02))
    add(shard, name, 1)


@command("test.add_then_fail")
def add_then_fail(shard: Shard, name: str) -> None:
    add(shard, name, 1)
    raise ZeroDivisionError


@operation("test.put_note")
def put_note(shard: Shard, name: str, note: bytes) -> None:
    NOTES.put(shard, name, value=note)


@operation("test.get_note")
def get_note(shard: Shard, name: str) -> bytes | None:
    return NOTES.get(shard, name)


@command("test.keep_blob")
def keep_blob(shard: Shard, key: str, data: bytes, is_published: bool) -> str:
    name = store_blob(shard, data)
    if is_published:
        publish_blob(shard, name, len(data))
    return name


@operation("test.get_blob")
def get_blob(shard: Shard, key: str, name: str) -> bytes:
    return shard.wait(shard.host.vault.read(name))


@operation("test.drop_blob")
def drop_blob(shard: Shard, key: str, name: str) -> None:
    condemn_blob(shard, name)
