# The first start after an upgrade could found a new log

**Found by** an independent tester of the operator's tools, a model: `operations/upgrade_over_missing_mounts`.

**How it showed.** Three nodes of 0.4.0 were upgraded, and started with every `nodes/` unmounted. They served an empty server, and a rolling restart with the disks back erased everything.

**Cause.** The [mark of having run](a-new-log-over-missing-mounts.md) came only once this release had seen the log.

**Fix.** A directory of an earlier format gets the mark as it is stamped.

**Cost.** A directory that an earlier release created and never started must be created anew. The refusal says so.

**Twin, not covered.** If every machine also has its `cluster.json` put back to the one from `cairn init`, nothing on any of them shows that the cluster has run.

**Test.** `test_a_directory_of_an_earlier_release_founds_no_log_over_missing_mounts` in `tests/node/test_charter_damage.py`. It failed without the fix.
