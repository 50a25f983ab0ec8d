# Fault trials waited for a ban that can never be proved

**Found by** CI. `test_every_promise_holds[leader-and-minority]` broke with "not healthy after 240 s: []". The bug was the checker's.

**Cause.** Every few seconds the load sends a ban, after our join, under a key that only the room's host vouches for. Such a key once proved it.
[It no longer does](vouched-keys-forge-live-events.md), so the room lacks that ban for good, and `cairn status` rightly is not "healthy".
After each fault the rig still waited for "healthy". Its error gave the status's problems, and unverified state is among the warnings.

**Fix.** The wait was replaced (`sim/promises/healing.py`). It asks all that it did, except that each room to which the load sent such a ban may lack one event,
with no precaution. Its error gives the warnings too. The server is unchanged, and so are the load, the limits and the seeds.

**Cost.** Status names ten rooms, those with precautions or more missing events first. The rest are only counted. So past ten, another room that lacks
one harmless event can pass while a ban is on its way. The comparison of each room's state does not depend on this.

**Options that lost.**

- Call the server healthy over events that came after the join: the ban is real and other servers obey it, and "healthy" promises no unverified state.
- Take the host's key again: that is the forgery.
- Have the load run `cairn key give-up`: nothing would then show that a kept ban stays without effect through retries and faults.

**Test.** `tests/faults/test_healing.py`, and the trials themselves.
