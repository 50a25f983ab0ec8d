# `cairn verify` passed a record that named the wrong state

**Cause.** The states in an event's record, and a fork's changes, are stored once, so there was nothing to compare them with.

**Fix.** `compaction/verifying_states.py` works each state out again from the event's parents. Merges go through the plain algorithm in `protocol/resolution.py`, and not the room's resolvers: those need the room's lock, cost the distance to the current state, and would repeat their own mistakes. Extremities, links and skeletons are checked too.

**A sound room must never be called damaged.** So a state that does not follow is only counted if it can rightly be another:

- a peer's word, one that is being corrected, or one beside a parent that came late;
- one from Synapse;
- a contested key of a merge, once any auth event has been redacted, since resolution then read content that is gone;
- a merge beyond the allowance of two million steps and 50 for each event, which keeps the cost linear.

The command prints that count, and what it never reads.

**Tests.** `tests/rooms/test_verifying_states.py`. The twin and gap oracles verify each of their rooms.
