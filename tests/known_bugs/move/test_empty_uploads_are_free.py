"""An empty upload is charged nothing, so neither `media.quota` nor the uploads' share limits
them, and their rows grow the floor.

An empty upload is charged nothing, so no quota or share stops a member from storing any number of
them.
"""

import time

from tests.known_bugs.rigs.basics import junk, mb, parallel, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member


@known_bug("uncharged-bytes")
def test_empty_uploads_are_free(world):
    server = world.up(
        "server", "--budget", "100MB", "--shards", 2, settings={"media.quota": "40KiB"}
    )
    alice, before = Member(server), server.lasting()[0]

    def upload(_):
        return alice.ask(
            "POST", f"/_matrix/media/v3/upload?filename={q(junk(252))}", b"x" if CONTROL else b""
        )[0]

    accepted = parallel(upload, range(3000), 4).count(200)
    time.sleep(4)
    held = server.budget()["classes"]["uploads"]["held_bytes"]
    print(
        f"charged to uploads: {held} bytes; history and the floor grew by "
        f"{mb(server.lasting()[0] - before)}"
    )
    print(
        f"expected: at most 10 files fit in a quota of 40 KiB, at 4 KiB each; got: {accepted} "
        f"of 3000 accepted"
    )
    bug_if(accepted > 10)
