"""A message that was sent just after a backup and then redacted can be read from every node's
etcd files 40 days later.

Redacted text can still be read from etcd's files after `cairn compact`, restarts and 40 days. In
the control: no backup, so it never passes through etcd.
"""

import os
import re
import time
from contextlib import suppress

import zstandard

from tests.known_bugs.rigs.basics import count, need, q, until
from tests.known_bugs.rigs.faults import wrong_clock
from tests.known_bugs.rigs.graphs import Local
from tests.known_bugs.rigs.marks import CONTROL, bug_unless, known_bug


def holders(home, secret):
    """The files in which the text is, plain or in a Zstandard frame."""

    def has(data):
        for match in re.finditer(re.escape(zstandard.FRAME_HEADER), data):
            try:
                if secret in zstandard.ZstdDecompressor().decompressobj().decompress(
                    data[match.start() : match.start() + (1 << 20)]
                ):
                    return True
            except zstandard.ZstdError:
                pass
        return secret in data

    found = []
    for path in home.data.rglob("*"):
        with suppress(OSError):
            found += (
                [str(path.relative_to(home.data))]
                if path.is_file() and has(path.read_bytes())
                else []
            )
    return found


@known_bug("redacted-in-etcd", slow=True)
def test_k52_redacted_text_stays_in_etcd(world):
    home = world.cairn(nodes=3, budget="10GB", shards=2).start()
    alice, secret = Local(home), "my password is " + os.urandom(12).hex()
    room = alice.own_room()
    if not CONTROL:  # For a minute after a backup's instant, records go through etcd.
        home.run("backup", "--to", str(home.directory / "backup"))
    event_id = alice.post(room, secret)
    alice.ok("PUT", f"/rooms/{q(room.id)}/redact/{q(event_id)}/{next(count)}", {})
    need(holders(home, secret.encode()), "the search finds nothing")
    time.sleep(70)
    home.run("compact")
    time.sleep(10)
    for node in home.nodes():
        home.reboot(node, wrong_clock("+40d"))
        need(until(lambda: home.is_healthy(), 60), "the restart")

    def in_etcd():
        return [
            path for path in holders(home, secret.encode()) if "etcd" in path or "/member/" in path
        ]

    until(lambda: not in_etcd() or time.sleep(5), 45)
    print("expected: none of etcd's files has the text\ngot:     ", found := in_etcd())
    print("other files that have it:", sorted(set(holders(home, secret.encode())) - set(found)))
    bug_unless(not found)
