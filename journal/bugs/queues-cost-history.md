# To-device messages cut history while uploads were over their share

**Found by** an independent tester of fixes, a model. It came with [another fix](overdrawn-uploads-stopped-sends.md), and was never released.

**How it showed.** After a budget was lowered, 38 to-device messages for an offline device took 0.66 MB off history's room. The tester's script stopped 70 kB short of a cut. With history a little nearer its line, 54 of 794 messages were cut.

**Cause.** The uploads' overdraft was absorbed by the queues' unused shares. Whatever the queues then used came out of history.

**Fix.** The overdraft comes out of history's room at once, and the queues keep their shares. A server that sets nothing aside is unchanged.

**Cost.** Such a server keeps less history, by up to the other shares (9.5% of the space by default), until its uploads are deleted.

**Option that lost.** Leaving the queues out of the room. They could then take the disk to where sends stop, with no cut to end that.

**Test.** The last in `tests/budget/test_budget_policy.py`. Without the fix the gauge has no overdraft, so it fails for that alone.
