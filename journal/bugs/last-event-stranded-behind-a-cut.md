# Synapse dropped our last event where no dummy event was allowed

**Found by** the model that fixed the same bug for rooms that allow one.

**How it showed.** Our member answered a late message whose parent was compacted. A Synapse that lacked the late one never showed the answer.

**Cause.** Synapse takes a pushed event only if it can store each parent, and we cannot give it the late one's.

**Fix.** It asks less of an event that it has fetched: only each parent's body and state. So `/get_missing_events` lists our newest event itself, where no dummy event can follow it.

**What lost.** Repeating a member's join in place of the dummy event passed too, but adds state for good, and some join rules forbid it.

**Test.** `tests/federation/test_last_event_behind_a_cut.py`, which was an expected failure.
