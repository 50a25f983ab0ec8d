# One member's filter stopped its front

`access/filter_patterns_stall_front`, found by an independent tester of access and abuse, a model.

**How it showed.** A filter with 50,000 stars, over 5,000 entries of account data, held another member's send for 35 to 43 s.

**Cause.** Every star is a search of every type, and only the patterns were counted.

**Fix.** A list of types may have 400 wildcards. A stored filter is checked as it is read, so one that has more gets the same clear error.

**Test.** `test_a_filter_with_too_many_wildcards_is_refused` in `tests/protocol/test_bounded_patterns.py`.
