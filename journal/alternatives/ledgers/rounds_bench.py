"""Rounds alone, on a real cluster that is otherwise idle and ticking: by calls, and by the exchange.

    python journal/alternatives/ledgers/rounds_bench.py DIRECTORY NODES

This process writes as a worker of the first node would. With one writer no sync is shared, so it
sends as many rounds in each cycle as a ledger gets when every node has a worker.
"""

import asyncio
import sys
import time
from pathlib import Path

import uvloop

sys.path.insert(0, ".")
from cairn.cluster.commit import round_sender
from cairn.cluster.commit.ledger_links import Crew, Recruiter
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.net.rpc.connection import pack
from cairn.node.directories import NodeDirectory
from cairn.node.exchange_joining import join_exchange
from cairn.runtime.clock import beat_clock_s
from cairn.storage.ledger import Entry
from sim.servers.authority import Authority
from tests.node.test_node_ledger_process import processes
from tests.rigs.cairn import running_cairn

CYCLE_S, CYCLES = 0.016, 250


def used_s(ledgers):
    threads = [t for each in ledgers for t in Path(f"/proc/{each.pid}/task").iterdir()]
    return sum(int((each / "schedstat").read_text().split()[0]) for each in threads) / 1e9


async def main(server):
    access, node = Access(Home(server.data)), server.nodes()[0].name
    run = NodeDirectory(access.home, node).run
    join_exchange(access.charter, node, run.socket_path("ledger"), 8)
    addresses, ledgers = access.ledgers(), processes(server, "ledger_worker")
    recruiter, sequence, calls, send = Recruiter(node, access.dialer), 0, [], Crew.send
    Crew.send = lambda *args: (calls.append(1), send(*args))
    await asyncio.sleep(2)
    for level in [7, 8] * 4:
        sender, waits = round_sender.RoundSender(lambda level=level: level), []
        while not (crew := await recruiter.crew(addresses, set(addresses))):
            await asyncio.sleep(1)
        calls.clear()
        own, theirs, began = time.process_time(), used_s(ledgers), time.monotonic()
        for _ in range(CYCLES):
            await asyncio.sleep(-(beat_clock_s() + 0.003) % CYCLE_S)
            for _ in crew.links:
                sequence += 1
                entries = [Entry(240 + n, 1, sequence, 2**63, bytes(300)) for n in range(4)]
                at = time.monotonic()
                sender.send(crew, pack(entries), 0.0, lambda _, at=at: waits.append(time.monotonic() - at))
        await asyncio.sleep(0.3)
        rounds, waits = CYCLES * len(crew.links), sorted(waits)
        print(
            f"level {level}: {len(calls) / rounds:.0%} by calls,"
            f" writer {1e6 * (time.process_time() - own) / rounds:.0f} us a round,"
            f" all ledgers' processes {(used_s(ledgers) - theirs) / (time.monotonic() - began):.2f} cores,"
            f" median {1e3 * waits[len(waits) // 2]:.0f} ms, in {time.monotonic() - began:.1f} s",
            flush=True,
        )


folder, settings = Path(sys.argv[1]), {"processes.exchange_tick_ms": "8"}
with running_cairn(folder, Authority(folder / "ca"), nodes=int(sys.argv[2]), settings=settings) as s:
    uvloop.run(main(s))
