# A trial aged its anchors with a wrong clock

**Found by** `test_every_promise_holds_on_separate_hosts[partition-and-power-cut]`: "no anchor expired, so nothing is shown". The bug was the checker's.

**Cause.** `--expire` stood in for eight hours by moving the wall clocks. That a jump expires things was itself a bug, and a shard now doubts one for a day (`cluster/shard/ages.py`).

**Fix.** For that one jump, which comes after the audit, the hosts' clock shim sets the day of doubt to nothing. The clock faults still meet the whole day.
The server is unchanged, and so are the load, the limits, the seed and what is required.

**Cost.** From that jump on, the trial runs a server with one constant replaced.

**Option that lost.** Move the monotonic clock too. A shard that changes hands before it has saved its clock would lose the hours, so the trial would fail now and then.

**Test.** That trial, which fails if no anchor expires.
