# A user under an unverified ban was heard across a gap

**Found by** a developer, a model, while bringing back the tests of unverified bans and power levels.

**How it showed.** A ban in the state at our join could not be verified. Its target sent a message on a parent from before the ban, and it was shown.

**Cause.** A precaution kept quiet about an event that our own state forbade anyway. Our state had no member event for that user, but across a gap the peer's state excused that.

**Fix.** An unverified ban of the sender counts whatever our state says (`precautions.objection`). It costs nothing.

**Tests.** `test_an_unverified_ban_silences_and_removes_its_target` in `tests/federation/test_unverified_events.py`, which failed without the fix.
It and `test_unverified_power_levels_forbid_but_grant_nothing` had been dropped when precautions were limited to the state at our join, and now run on such a state.
