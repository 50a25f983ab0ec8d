# A huge, deep EDU that was not canonical got its transaction a 400

**Found by** a developer, a model, as what [an earlier fix](a-huge-unsorted-edu-blocked-its-server.md) left.

**Cause.** `large_json.py` kept each comma's depth in a byte, and recursed through three frames for each level.

**Fix.** The depths are the characters of a string, and the levels are generators on a list. So a large part may be as deep as a small one.

**A wrong step.** Each level of an object copied its large value several times, so 900 levels around 12 MB took 20 s. The value is now written once, when its name's turn comes, and that takes 3 s. Three million empty objects take 2 to 3 s. Each figure is from one run on busy cores.

**Test.** `tests/federation/test_large_json.py`. Its deep transaction was an expected failure.
