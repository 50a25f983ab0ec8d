"""With one of three nodes down, a backup fails if the server drops any blob before it is copied.

One of three nodes is dead, and the server drops a blob while the backup copies. In the control all
three are up.
"""

import os
import subprocess
import time

from tests.known_bugs.rigs.basics import CAIRN, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.web import call


@known_bug("misleading-commands", strict=False, slow=True)
def test_backup_fails_with_a_node_down(world):
    server = world.blank().create("--nodes", 3)
    ada, secret = Member(server, "ada"), (server.data / "secrets/admin.secret").read_text().strip()
    uris = []
    for _ in range(40):
        status, reply = ada.ask("POST", "/_matrix/media/v3/upload", os.urandom(500_000))
        assert status == 200, reply
        uris.append(reply["content_uri"].removeprefix("mxc://"))
    if not CONTROL:
        server.kill(server.nodes()[-1])
        time.sleep(8)
        assert until(lambda: server.attempt("status")[0] == 0, 60)
    backup = subprocess.Popen(
        [CAIRN, "backup", "--dir", server.data, "--to", world.backups, "--rate", "500KB"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    try:
        assert until(
            lambda: any(world.backups.glob("blobs/*/*/*")) or backup.poll() is not None, 70
        )
        for uri in uris[::3]:
            status, reply = call(
                server.port, "DELETE", f"/_synapse/admin/v1/media/{uri}", auth=secret
            )
            assert status == 200, reply
        said = backup.communicate(timeout=200)[0].strip().splitlines()[-1]
    finally:
        backup.kill()
    print(f"Expected exit code 0 and a backup. Got {backup.returncode}: {said}")
    bug_if(backup.returncode != 0)
