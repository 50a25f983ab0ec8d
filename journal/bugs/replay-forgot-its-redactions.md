# A sender that died in a replay forgot the redactions to send again

**Found by** a developer, from the limits of [the paced replay](long-replay-pruned-by-synapse.md). It was never released.

**How it showed.** A scripted server that prunes its queue as Synapse does showed none of a replay. The sender was stopped at the last page, and the shard reopened. The server never got the redaction that it had pruned.

**Cause.** A page that the server did not show was still counted as paid, and the redactions to repeat were only in memory.

**Fix.** From such a page on, the room's stored debt stays until the catch-up ends. The next catch-up therefore sends those redactions and removals again, and cuts keep them.
The count of pages not shown now lasts for the absence. Before, a catch-up that new events kept cutting short began its waits afresh each time. An independent tester of fixes, a model, suspected that for a room that the server has left, but there the replay was not sent at all, and the busy room's took 7 s.

**Cost.** After a failure, compacted copies are sent again from that page.

**Tests.** The last two in `tests/federation/test_long_catch_up.py`, seen to fail without the fix.
