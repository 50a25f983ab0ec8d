"""A copy of a device's update lands after its sign-out, and after Synapse has forgotten the
transaction, as it does after a day. In the control it still remembers.
"""

import sqlite3
import time
from contextlib import closing

from tests.federation.test_late_update_on_synapse import outlasts_a_late_update
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("late-key-update-lasts", slow=True)
def test_the_device_stays_signed_out(world):
    def forget(synapse):
        time.sleep(35)  # It has answers in memory for 30 s. A restart would make it fetch the list.
        (path,) = synapse.directory.rglob("synapse.db")
        with closing(sqlite3.connect(path, 30)) as database, database:
            if not CONTROL:
                database.execute("DELETE FROM received_transactions")

    bug_unless(outlasts_a_late_update(world, forget))
