"""`cairn move abort` on the standby exits with 0 and says "No move is under way. This cluster is
serving.", while the move goes on.
"""

import json
import time

from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug


@known_bug("misleading-commands")
def test_abort_on_standby_reports_success(world):
    new = world.up("new", "--budget", "1GB", standby=True)
    old = world.up("old", "--budget", "1GB", "--shards", 2)
    new.wait_up()
    old.must("move", "start", "--to", new.data)
    code, text = (old if CONTROL else new).attempt("move", "abort")
    time.sleep(3)
    phase = json.loads(old.must("move", "status", "--json"))["phase"]
    print(
        f"expected: the move is aborted, or the command fails; got: exit {code}, {text!r}, and "
        f"the move is {phase!r}"
    )
    bug_if(code == 0 and phase != "aborted")
