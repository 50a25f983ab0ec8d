# A huge EDU that was not canonical got its transaction a 401

**Found by** an independent tester of the known bugs, a model. An earlier fix sorted only parts of up to 100,000 values.

**Cause.** Larger parts were taken to be canonical, as parsing one takes 25 times its size, before we know who sent it.

**Fix.** `large_json.py` finds the depth of each comma, cuts arrays and objects into runs of 64 KiB, and merges an object's sorted runs. It runs only if the signature fails on the part as it came, and for one request of a front at a time.

**Cost.** In one run each, 12.6 MB of empty objects took 0.9 s and 15 MB, and an object of 1.15 million names 3.7 s and 12 MB. A large part that was nested over about 200 deep had to be canonical until [a later fix](a-deep-unsorted-edu-blocked-its-server.md).

**Test.** `tests/federation/test_large_json.py`. Its transaction was an expected failure.
