# Synapse dropped the compacted messages that were kept for it

**Found by** an independent tester of clients and federation, a model: `synapse_drops_compacted_copies`.

**How it showed.** Two Cairns took turns for 20 messages while a Synapse was away, and both compacted. On its return it answered 200 to all the copies, and showed 5. One outsider's knock did the same to one Cairn.

**Cause.** Synapse takes a sent event only if `/get_missing_events` gives each parent that it lacks, and `/event` gives theirs. Only our own events were copied, and no copy was ever served.

**Fix.** A copy brings copies of its parents from other servers, and of their parents (`undelivered._needed_for`). Both endpoints serve copies to a server that is owed the room.
Synapse asks only after it has answered, so that lasts for an hour after the debt is paid (`debts.RETURNS`).

**Cost.** One table. Copies take more of `shares.outbound`, so fewer of ours fit, and they stay an hour longer. Other servers' compacted text can stay for 30 days, and a redaction rewrites it.

**Options that lost.** Sending all other servers' events would fill the share with a public room's talk. Pinning the parents would let a dead server hold back every cut.

**Later.** A long catch-up [outran Synapse](long-replay-pruned-by-synapse.md), which then dropped copies from its queue.

**Test.** `test_the_parents_of_a_copy_are_served_until_a_while_after_it_was_taken` in `tests/federation/test_undelivered.py`. It fails without the fix.
