"""One node loses its log, and a bit flips in another's while it is stopped. The first cannot join.

In the control no bit flips.
"""

import shutil

from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug
from tests.node.notes import says, status_when
from tests.node.test_node_damaged_database import VALUE, store_row
from tests.rigs.waiting import eventually


@known_bug("two-copies-differ", slow=True)
async def test_only_two_copies_differ(start_cairn):
    server = start_cairn(nodes=3, shards=1)
    _, damaged, emptied = nodes = server.nodes()
    path = damaged.directory / "log/etcd/member/snap/db"
    await store_row(server)
    await eventually(lambda: VALUE in path.read_bytes())
    written = path.stat().st_mtime
    await eventually(lambda: path.stat().st_mtime > written + 1)  # That flush has now ended.
    server.kill(*nodes)
    shutil.rmtree(emptied.directory / "log")
    if not CONTROL:
        path.write_bytes(path.read_bytes().replace(VALUE, bytes([VALUE[0] ^ 1]) + VALUE[1:]))
    server.restart(*nodes)
    status = await status_when(server, lambda s: s["healthy"] or says("no third can decide")(s))
    bug_unless(status["healthy"])
