# A seed that failed alone outranked the next

**Found by** an independent tester of fixes, a model: `r4-term/seed_leapt_twice`. It came with [the leap](a-lost-node-won-the-next-election.md).

**How it showed.** A seed was interrupted, seeded again, died before another node had joined, and was declared lost. The other two served.
At a restart of all three, the log was rebuilt from the first seed, and 34 of 34 writes since were gone. No disk was old.

**Cause.** Each try adds two million terms, and no other copy shows them. The next seed had only its own term and its clock to go by. One try with a clock that is ahead does the same.

**Fix.** `node/etcd/leaps.py`. A node asks every witness of its plan for the highest leap that it was told of, leaps past that, and tells them all before it starts etcd. They store it in `last-leap`.
Witnesses are a majority, so each plan hears one of the last.

| Option that lost | Why |
|---|---|
| `decide` drops the copy of a declared node | A declaration may never have taken effect. In this very case the node that was declared first is one of the two that go on |
| Add nothing at a second try | The order would still rest on the clocks |
| Count declarations in the term | An old disk forgets them, where the clock would have been right |

**Cost.** Two calls to each witness and one synced file for a leap. A witness that fails in between makes the plan start again.

**What remains**, by reading, and listed under `paused-node-lost`:

- If every witness that both plans share has an old disk, or could not store the term and was restarted, the order rests on the clock and the number of tries, as before.
- A seed that was only cut off still leads itself. A node that starts as the link is mended can join it, until the seed's supervisor has heard of its declaration and set its data aside.

**Test.** `test_a_seed_that_failed_alone_ranks_below_the_next_whatever_its_term` in `tests/node/test_node_declared_lost_is_shut_out.py`, seen to fail without the fix. The tester's script now keeps every write.

**Since 0.6.0**, [generations](../generations-of-the-log.md) have replaced this fix, and closed what it left open.
