"""Real nodes whose exchanges are made to tick."""

import psutil

from cairn.backup.waiting import is_heard
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.net.rpc import exchange_line
from cairn.net.rpc.exchange_pace import Wish
from cairn.node.directories import NodeDirectory
from cairn.node.exchange_joining import node_number
from cairn.runtime import clock
from tests.node.notes import Notes
from tests.node.test_node_ledger_process import ledger_of
from tests.rigs.waiting import eventually


async def test_a_connection_outlives_the_exchanges_at_both_of_its_ends(start_cairn, monkeypatch):
    monkeypatch.setattr(clock, "_beat_offset_s", None)
    server = start_cairn(nodes=3, settings={"processes.exchange_tick_ms": "8"})
    notes, access = await Notes(server).register(), Access(Home(server.data))
    near, far, _ = server.nodes()
    entries = [access.charter.roster.find(node.name) for node in (near, far)]
    # This test takes part as one more process of the near node.
    line = exchange_line.Line(node_number(access.charter, entries[0]), Wish(0.0))
    line.join(NodeDirectory(access.home, near.name).run.socket_path("exchange"))
    connection = await access.dialer.connect(entries[1].worker_address(0))

    async def is_answered_by_exchange():
        await connection.call(is_heard.name, is_heard.encode_arguments((), {}))
        return connection._path.is_usable and connection._path._acknowledged > acknowledged

    for node, fault in ((near, psutil.Process.kill), (far, psutil.Process.suspend)):
        acknowledged = connection._path._acknowledged
        await eventually(is_answered_by_exchange, 90)
        await notes.write()
        fault(ledger_of(server, node))
        await is_answered_by_exchange()
        await notes.write()
    acknowledged = connection._path._acknowledged
    await eventually(is_answered_by_exchange, 90)
    await notes.check()
    await access.close()
