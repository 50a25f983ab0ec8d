# A leave got a 200 just before an invite came

**Found by** a tester, a model, once in a run beside 0.6.0. This cause was found by reading and then reproduced in process. That it was the cause in that run is not known.

**Cause.** We sign an invite to a room that we are in before the room has it. Meanwhile the leave of a user who had left before passed for a repeat, and the invite then stood.

**Fix.** Such a leave gets a 429 until the room has the invite, for up to 30 s. An invite that comes later than that is shown as a new one.

**Test.** `tests/membership/test_ends_of_invites.py`.
