# One member's keyword rules stopped every member's sends

`access/keyword_rules_stall_cluster`, found by an independent tester of access and abuse, a model.

**How it showed.** 200 keywords of 1,800 characters and one long message held all sends on three nodes for 50 to 150 s.

**Cause.** Each search cost the pattern's length times the text's, for up to 200 events with no pause.

**Fix.** `protocol/globs.py` moves all places of a match at once, as the bits of an integer. An account's searching patterns may have 8,000 characters in all. The room's owner pauses between events,
and a front leaves over 64 KiB of such counting to the owner.

**Cost.** A rule past the total is refused. Of a set that was stored earlier, the rules past it stay stored and match nothing.

**Options that lost.** Searching only the start of a message misses keywords. A regular expression engine with linear time still costs the product of the lengths in its worst case.

**Test.** `tests/protocol/test_bounded_patterns.py`, which also compares the matcher with regular expressions.
