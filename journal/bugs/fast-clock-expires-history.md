# A clock that stayed ahead deleted messages and uploads early

**Found by** a reader of the code, a model. A test then reproduced it. Earlier tries had ended within the day of doubt.

**How it showed.** A clock was 100 days ahead for two days. A room that keeps 30 days lost messages that were two days old.

**Cause.** After a day a shard believes a step of the clock. Only queues then left it out of their ages.

**Fix.** `--keep`, `--older-than`, `history.min_age`, `history.anchor_min_age` and `media.max_age` leave it out too. A long stop looks the same, so what is older than a stop is now kept longer by its length.

**Test.** The two after `stay_ahead` in `tests/cluster/test_wrong_clocks.py`.

**What it broke.** [A trial](trial-aged-anchors-by-a-wrong-clock.md) stood in for eight hours with a jump that was believed at once, and so relied on this bug. Its shim now has that one step count as no jump. What the trial requires is unchanged.
