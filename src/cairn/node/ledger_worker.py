"""The process that holds a storage node's ledger, and does nothing else.

Every commit waits for it, so it shares no loop with the vault or with etcd's client. It also sleeps
through the wait for a shared sync, instead of waking for each append. `ledger_process` drives it.
"""

import asyncio
import gc
import signal
import sys
import time
from math import inf
from pathlib import Path

import msgspec
import uvloop

from cairn.cluster.commit.ledger_service import serve_ledger
from cairn.cluster.deployment.home import Home
from cairn.cluster.deployment.live_credentials import LiveCredentials
from cairn.net.rpc.peers import Server, remote
from cairn.node.exchange_host import ExchangeHost
from cairn.node.exchange_joining import join_exchange
from cairn.node.process_logs import start_logging
from cairn.runtime.clock import monotonic_s
from cairn.storage.ledger import Ledger

OFFER_S = 10.0
"""How long the supervisor's word lasts. Without a supervisor, no record would be released."""


class LedgerAssignment(msgspec.Struct, frozen=True):
    home: str
    directory: str
    crowded_bytes: int
    node: str
    host: str
    address: str
    local_address: str


class Hosted:
    def __init__(self, ledger: Ledger, credentials: LiveCredentials) -> None:
        self.ledger = ledger
        self.credentials = credentials
        self.offered_until = -inf
        self.releasing = asyncio.Lock()
        ledger.is_offered = lambda: monotonic_s() < self.offered_until


@remote("node.tend_ledger")
async def tend(hosted: Hosted, is_offered: bool) -> bool:
    """Returns whether the ledger has anything to release."""
    hosted.credentials()  # This takes up a new roster's keys, and hangs up on removed machines.
    hosted.offered_until = monotonic_s() + OFFER_S if is_offered else -inf
    return not hosted.ledger.is_empty


@remote("node.release_records")
async def release(hosted: Hosted, heads: dict[int, int]) -> None:
    async with hosted.releasing:
        await hosted.ledger.release(heads)


@remote("node.draw_boot")
async def draw_boot(hosted: Hosted) -> None:
    hosted.ledger.draw_boot()


async def _doze(seconds: float) -> None:
    time.sleep(seconds)
    await asyncio.sleep(0)  # The loop now reads every append that came meanwhile.


async def _serve(assignment: LedgerAssignment) -> None:
    home, server = Home(Path(assignment.home)), Server()
    credentials = LiveCredentials(home, home.read_charter().roster, assignment.host)
    try:
        # First, since the port is free only once an earlier ledger's last write has ended.
        await credentials.listen(server, assignment.address)
    except OSError as error:
        sys.exit(f"Cannot listen on {assignment.address}: {error.strerror}.")
    ledger = Ledger(Path(assignment.directory), assignment.crowded_bytes, _doze)
    exchange = ExchangeHost(home, assignment.node, credentials, ledger.plug())
    await exchange.start(assignment.local_address)
    join_exchange(home.read_charter(), assignment.node, assignment.local_address, 0)
    serve_ledger(server, ledger)
    server.provide(Hosted(ledger, credentials), tend, release, draw_boot)
    await server.listen(assignment.local_address, None)
    gc.freeze()
    print("serving", flush=True)
    await asyncio.Event().wait()


if __name__ == "__main__":
    # A terminal or a service manager signals the whole group, but the ledger must stop last.
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)
    start_logging("ledger", "info")
    uvloop.run(_serve(msgspec.json.decode(sys.stdin.buffer.read(), type=LedgerAssignment)))
