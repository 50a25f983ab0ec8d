# An accepted loss lapsed after an unrelated change

**Found by** a tester of moving in, a model.

**How it showed.** After `--accept uncopied-data`, the member with the oversized entry stored a small one. The cutover refused again.

**Cause.** Losses were compared by their text, which gives the member's number of entries on each side.

**Fix.** That loss is compared by a digest of the entries that only one side has. Rewording the text lost: equal counts would then hide a different loss.

**Test.** In `tests/importing/test_nothing_is_lost_in_silence.py`. It failed without the fix.
