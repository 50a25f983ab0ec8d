# A test took a stranded message for proof of a fetch

**How it showed.** `test_slow_readers.py::test_they_do_so_through_faults[3-fail_over]` once reported "an unmarked gap" of five or more events, on an overloaded machine and on the commit that began to page state.

**Cause.** The test's, as far as a reproduction can show: that run's data was not kept. Its peer withholds a message's ancestors during a fault, and then serves them until the message can be read. A fault of over 10 s lets Cairn show the message past its gap. The peer then withheld them again at once, and the model counted them as fetched. Only a race with the fetch kept the test passing.

| Run, with seed 3 on one node | Outcome |
|---|---|
| A crash, and 20 s more of refusals | Passed, twice. The message was shown early, and the fetch won the race |
| 15 s more, and a peer that then takes 4 s to answer | The same failure, with five events. Cairn had marked the gap as `missing`, and was never given them |
| The same, with the mended test | Passed |

The fault at step 50 follows that seed's last cut, whose mark would have excused the events.

**Fix.** The peer serves the ancestors until each can be read. No assertion changed.
