# Failovers and stops left unhandled errors in logs

K43, seen in the project's runs under faults. None reached a client.

| How it showed | Cause | Fix |
|---|---|---|
| A coroutine was never awaited, in `cairn move start` | Calls were made for some shards, and then one proved to have no owner | Owners are looked up first. The request for a cutover's proofs had the same mistake |
| `BlobMissing` on an owner that woke from a pause | The next owner had merged and deleted the blob | Without a lease that is `Unavailable`, so a client's call is also repeated, where it could have got a 500 |
| A `KeyError` when a front stops | Two errands of one user were cancelled, the later first | Already fixed, in 8c8ce95, with no test |
| Tracebacks for to-device messages | Background work logged a 429 as a failure | Already fixed, in 0ae2510, with no test |

**Cost.** None.

**Test.** `tests/cluster/test_expected_faults_are_quiet.py` has one for each. Each failed with its fix taken out.
