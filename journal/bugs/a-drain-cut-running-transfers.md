# A drain said that a node could be stopped while requests still ran on it

**Found by** an independent tester, a model: `drain_cuts_running_transfers`.

**How it showed.** The stop then broke an upload and a download.

**Cause.** A front reported its clients gone after two seconds, whatever they were doing.

**Fix.** It waits for the requests under way, for at most ten minutes.

**Cost.** A slow client can hold a drain for that long, and a SIGTERM for `processes.drain_timeout`.

**Test.** `tests/node/test_draining_a_slow_request.py`, which failed without the fix.
