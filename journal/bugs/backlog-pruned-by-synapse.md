# Synapse threw away the queue behind a short outage or a replay

**Found by** an independent tester of clients and federation, a model. **Fixed within a bound.**

**How it showed.** A Synapse that restarted within `federation.patience` answered 200 to 300 messages and a redaction. It kept about 110, and served the redacted text. So it did with the events that had waited behind a replay.

**Cause.** [Only the replay was paced](long-replay-pruned-by-synapse.md). The live queue went back to back, and Synapse prunes a room's queue at 100.

**Fix.** If over 50 events are queued after a failed attempt or a catch-up, each 40 of a room wait until the server shows them (`PacedBacklog`). That ends when the queue is empty or has grown by 50, or at the first page that is not shown. A server that has not failed is never asked.

**Cost.** Such a backlog drains at the speed at which the server stores it, and its EDUs wait too. A server that shows nothing delays it by 5 s, once.

**Test.** The last in `tests/federation/test_long_catch_up.py`, seen to fail without the fix.

**Still open**, as `cut-before-delivery`. Once the pacing ends, and in a burst with no outage, Synapse can still prune. Those events are no debt, so a cut makes that final.
The same tester showed that Synapse's limit counts all senders: when three replay one room, it keeps each page's last event, and none notices. No fix was tried. `tests/known_bugs/federation/test_shared_queue_is_pruned.py` shows it.
