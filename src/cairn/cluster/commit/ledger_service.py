"""The calls that a ledger answers. The ledger's process imports little else."""

import asyncio
from functools import partial

from msgspec import Raw

from cairn.net.rpc.connection import Connection, pack
from cairn.net.rpc.peers import Server, remote
from cairn.runtime.errors import Unavailable
from cairn.storage.ledger import Entry, Ledger, Receipt, Testimony

NO_LEDGER = "CAIRN_NO_LEDGER"
"""A supervisor's answer to a fence when its node's ledger cannot be started again."""


@remote("cluster.boot_of")
async def boot_of(ledger: Ledger) -> str:
    if not ledger.is_offered():
        raise Unavailable("The ledger's node is not in service")
    return ledger.boot


@remote("cluster.append")
async def append(ledger: Ledger, boot: str, entries: list[Entry], hold_s: float) -> Receipt:
    """`serve_ledger` does the same without a task."""
    return await ledger.append(boot, entries, hold_s)


@remote("cluster.fence")
async def fence(ledger: Ledger, shard: int, epoch: int, after: int) -> Testimony:
    return ledger.fence(shard, epoch, after)


@remote("cluster.held_through")
async def held_through(ledger: Ledger, shard: int, epoch: int, after: int) -> int:
    return ledger.held_through(shard, epoch, after)


def serve_ledger(server: Server, ledger: Ledger) -> None:
    def on_append(writer: Connection, number: int, body: Raw) -> None:
        receipt = ledger.append(*append.decode_arguments(body))
        receipt.add_done_callback(partial(_answer, writer, number))

    server.provide(ledger, boot_of, fence, held_through)
    server.handlers[append.name] = on_append


def _answer(writer: Connection, number: int, receipt: asyncio.Future[Receipt]) -> None:
    if error := receipt.exception():
        writer.refuse(number, error)
    else:
        writer.reply(number, pack(receipt.result()))
