"""One node of three has lost its log, and a bit flips in another's while it is stopped."""

import os
import shutil
import signal

from cairn.node.etcd import audit_file
from tests.node.notes import healthy, says, status_when
from tests.node.test_node_damaged_database import VALUE, store_row, value_on
from tests.node.test_node_old_disks import control_of
from tests.rigs.waiting import eventually


async def damage_at_rest(server, *, is_audited, flips=True, keeps_audit=True):
    """Without an audit of the row, nothing says which copy of it is right."""
    _, damaged, emptied = nodes = server.nodes()
    path = damaged.directory / "log/etcd/member/snap/db"
    audit = damaged.directory / "log/etcd/audit"
    if not is_audited:
        os.kill(damaged.pid, signal.SIGSTOP)  # Only its supervisor.
    await store_row(server)
    await eventually(lambda: VALUE in path.read_bytes())
    written = path.stat().st_mtime
    await eventually(lambda: path.stat().st_mtime > written + 1)  # That flush has now ended.
    if is_audited:
        control = control_of(server, damaged)
        revision = (await control.status(30)).header.revision
        await control.close()
        await eventually(lambda: (each := audit_file.load(audit)) and each.revision >= revision, 60)
    server.kill(*nodes)
    shutil.rmtree(emptied.directory / "log")
    if not keeps_audit:
        audit.unlink()
    if flips:
        path.write_bytes(path.read_bytes().replace(VALUE, bytes([VALUE[0] ^ 1]) + VALUE[1:]))
    server.restart(*nodes)


async def test_the_damaged_one_knows_it_by_its_last_audit(start_cairn):
    server = start_cairn(nodes=3, shards=1)
    await damage_at_rest(server, is_audited=True)
    await healthy(server)
    assert [await value_on(server, node) for node in server.nodes()] == [VALUE] * 3


async def test_otherwise_what_status_advises_brings_the_log_back(start_cairn):
    server = start_cairn(nodes=3, shards=1)
    await damage_at_rest(server, is_audited=False)
    await status_when(server, says("no third can decide"))
    server.kill(damaged := server.nodes()[1])
    shutil.rmtree(damaged.directory / "log/etcd")
    server.restart(damaged)
    await healthy(server)
    assert [await value_on(server, node) for node in server.nodes()] == [VALUE] * 3
