# Quarantined bytes were served, and lifted ones stayed hidden

**Found by** a tester of moderation, a model.

| How it showed | Cause | Fix |
|---|---|---|
| A new remote copy of a quarantined picture was served to whoever fetched it first | The fetch's result was not judged | It is, like any stored file |
| Lifting one of two quarantines showed all copies | A digest had one flag | From level 7 every shard keeps pairs of medium and digest |
| Lifting did nothing for copies once the file had left the cache | The digest was read from the file | It is read from the pair |

**An option that lost.** Keeping quarantined files in the cache would let them crowd it.

**Cost.** A call for each fetch, and two rows on every shard for each quarantine. Quarantines from before level 7, or from Synapse, have no pair until they are given again. One that is stuck ends if the file is asked for and the quarantine lifted again.

**Test.** `tests/moderation/test_quarantine.py`.
