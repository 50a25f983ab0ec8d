# An inviter could make up a room's creator

**Found by** a tester, a model, by reading the specification: since Matrix 1.16 an invite's preview holds whole signed events.

**Fix.** From room version 12, the create event and other servers' events are shown only if they verify and belong to the room (`services/membership/front/previews.py`).

**Option that lost.** Refusing the invite, as the specification suggests. Servers that still send stripped events could then invite nobody, and Synapse 1.167 only logs it too.

**Cost.** An invite can wait 2 s for keys, and an event of a server that is gone is not shown.

**What it does not prove.** A signature does not show that an event is in the room's state, so the inviter's server can still sign any name as its own user. Older room versions, and answers to knocks, are not checked.

**Test.** `tests/membership/test_previews.py`.

**Why the rest is still open.** An inviter's server can found a room with any name, and that true preview has the same bytes as a made-up one for a room that we cannot see. So no check makes a name trustworthy.
Only a false *sender* could be kept out, by dropping third servers' unsigned events in older versions too. Honest servers send them unsigned, so their invites would lose the room's name, while a forger would put its own user there. That was reasoned, and not built.

**Verdict.** The specification warns that stripped state is unsigned and may have been changed. Stock Synapse shows the same made-up names, in versions 11 and 12 (`tests/membership/test_limits_of_invites.py`). So this is now a limit.
