# A move put a waiting share in force

**Found by** an independent tester of fixes, a model.

**How it showed.** A raise of `shares.uploads` to 0.26 waited on a full server. After a move with the same `cairn.toml` and budget it was in force, and 926 messages became 881.

**Cause.** The record of granted shares stayed behind, and a log without one takes the settings as they are.

**Fix.** `cairn move cutover` gives the record to the new cluster before each attempt. For a smaller budget it is scaled up, so that no class is held to fewer bytes than it had.
The check of the new budget still counts the shares as the settings give them.

**Cost.** A share that is larger on the new cluster waits like any raise. One more call between the clusters.

**Option that lost.** Sending the record with the terms at `start`. A raise that was granted during the copy would be taken back.

**Test.** The last in `tests/budget/test_raised_shares.py`.
