# Synapse's clients kept a device that signed out while Synapse was away

**Found by** a developer, as the twin of [a skipped update](skipped-update-hides-sign-out.md).

**How it showed.** A member signed out of both her devices while Synapse was written off. On its return Synapse dropped them, but named her in no sync, so its clients kept them.

**Cause.** An absent server gets only a member's newest update. Synapse then fetches the list, and [tells nobody if that is empty](last-sign-out-unannounced.md).

**Fix.** A server that fetches an emptied list, and shares a room with its member, is sent an update 3 to 8 s later and again after a minute. It cites the fetched version, and signs out a device that never existed, which Synapse passes on.
The fetch is stored on the member's shard (`services/keys/empty_lists.py`). This covers any reason for the fetch.

**Cost.** Two EDUs, and up to two more fetches. Those start no more, as a version's fetch is remembered for ten minutes. A Synapse that takes over a minute to store the list would miss both.

**Options that lost.** Keeping every update for an absent server has no bound. A placeholder in the list would reach clients as a device without keys.

**Tests.** `tests/federation/test_sign_out_while_away.py`, on a real Synapse, seen to fail without the fix, and `test_empty_lists.py`.
