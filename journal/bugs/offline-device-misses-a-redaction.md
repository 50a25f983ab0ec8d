# A device that was offline until a redaction was compacted kept the text

Part of known bug K25, shown by a developer, a model. **Fixed up to the anchor horizon.**

**How it showed.** A device synced a message and went offline. The message was redacted, and a cut passed both. No sync or page ever named it again.

**Cause.** A redaction goes like any message, and it is the only way to tell a client to drop a text.

**Fix.** Each redaction that applies leaves its target's ID until the anchor horizon passes it. A sync from before the cut starts with a stand-in for each that it can no longer be shown,
if the target had come by then (`rooms/client/missed_redactions.py`). A member who has left gets none from after their departure.

**Cost.** About 80 bytes for each redaction. Such a timeline can exceed its `limit`, by up to 1,000 events. They cannot wait for a later page, since clients need not page back.

**An option that lost.** Keeping the redactions themselves takes ten times the space, lets a flood of them make history that no cut frees, and holds back the horizon.

**What stays open**, as `horizon-redactions`. Keeping the IDs for ever is unbounded. A page that reaches the cut has no stand-ins, since its token does not say what the device holds.
So a device that left the redaction in a `limited` sync's gap, and pages back only after a cut, keeps the text.
A room that returns to a sliding window is sent whole, with no position to start from, so it gets no stand-ins. That would need a stored position for each room that has left each window.

**Tests.** `tests/client/test_missed_redactions.py`, which fails without the fix, and `tests/known_bugs/rooms/test_offline_device_misses_compacted_redaction.py` for the horizon.
The other open cases are in `tests/known_bugs/` too, under `horizon-redactions`.
