# A creator who stepped back dropped a new room's invites

**Found by** a tester, a model, as what the fix for `/leave` left over.

**How it showed.** A bot made a room with 61 invites, and left by `PUT /state` or lowered its own power. The last eleven were never invited. `/leave` dropped any that their server put off with a 429.

**Cause.** Only `/leave` sent the owed invites first, and it tried each once.

**Fix.** All three requests send them first, and repeat until they are settled. If some were taken in 30 s and others are left, the request gets a 429.

**A regression.** At first it also waited for an invite that had got a 502, and then refused though nothing was owed. A tester found that: `leave_waits_for_failed_server`. It now waits only for those that are owed, or that another front was sending. The same tester found that other servers' invites earned a 429 for one that took none, so progress counts only at the servers that are left.

**Option that lost.** Sending all 500 before the reply lifts the rate limit on invites for every new room.

**What stays.** A creator whom another member removes or demotes can no longer sign a valid invite, and holding that moderator back would let a spammer finish. A server that takes no invite for 30 s would otherwise keep the member in the room for a week. Both are in `first-invites-can-be-dropped`.

**Tests.** `tests/actions/test_first_invites_precede_the_reply.py` and `test_interrupted_requests.py`.

**Since 0.8.0** the option that lost [has won](../first-invites.md), with the invites charged as a debt.
