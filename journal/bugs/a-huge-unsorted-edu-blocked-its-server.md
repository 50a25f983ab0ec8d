# A huge EDU that was not canonical got its transaction a 401

**Found by** an independent tester of the known bugs, a model. An earlier fix sorted only parts of up to 100,000 values.

**Cause.** Larger parts were taken to be canonical, as parsing one takes 25 times its size, before we know who sent it.

**Fix.** `large_json.py` finds the depth of each comma, cuts arrays and objects into runs of 64 KiB, and merges an object's sorted runs. It runs only if the signature fails on the part as it came, and for one request of a front at a time.

**Cost.** COST A large part that is nested over 255 deep must still be canonical, which is twice as deep as an event may be.

**Test.** `tests/federation/test_large_json.py`. Its transaction was an expected failure.
