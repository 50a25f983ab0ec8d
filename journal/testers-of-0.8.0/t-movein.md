# Testing the move from Synapse

A model that did not write [the catch-up](../catching-up-in-steps.md) tried it with a real Synapse on PostgreSQL, on four cores of an overloaded machine.

## Found and fixed

| Fault | How it showed |
|---|---|
| A parallel catch-up never ended if a partial join completed after its room's reader had ended | On three nodes, with that moment forced, `start` had not ended after 120 s. It now takes 14 s |
| `check` passed a move whose last day of messages exceeds the budget | It forecast a minute. A copy of such a database stood at "Waiting for room", as nothing younger than `history.min_age` is cut. It is now a blocker |
| `check` counted only whole days | "The newest 0 of 98,991" messages, where 11,405 fit |
| `status` showed no rate during a catch-up | Progress was saved only in the stages of the first copy |
| A low `--rate` held a snapshot open | 120 kB at 1,500 bytes a second now takes 82 s, and the oldest snapshot is 30 s |

## Runs

| Run | Size | Outcome |
|---|---|---|
| Members and a peer Synapse act at random. In the catch-up on three nodes the command is killed twice, and a node and PostgreSQL once | Seed 11 twice, with 699 and 666 steps. Seed 12, with 321 steps and 15% of events committing up to 2 s late. 13 joins of the peer's rooms | Histories, states and answers to clients were the same, apart from the two notes below |
| A rehearsal and a cutover while three peers join and leave, two are dead, and to-device messages go both ways. Every room counted as large | Three nodes, one node, and one at level 7 | Nothing owed was missing, and no incoming to-device message came twice. Pauses of 0.7, 0.3 and 2.3 s, the last at a load near 200 |
| Catching up with 56 MB of messages, into 20 MB | 6,000 events, and then 3 or 25 MB of account data | The disk peaked at 14 MB. With 25 MB it gave up its snapshot after 30 s, waited, and finished once the budget was raised |
| Nine partial joins, marked by hand, complete during a catch-up by three readers | 6,000 events in 12 rooms | All states and histories were right |
| `check` | 100,000 events, four budgets | 2 s each |
| The reproductions of earlier bugs in importing | 17 | All behave. One broke on a half-made edit, and was run again |

In both runs of seed 11, former members read messages that the test's oracle forbids. In the second, each had the depth of the change of visibility before it, so it was sent beside that change, and the oracle takes history for a line.
In the first run one `/backfill` of 100 events differed. Its details were not kept, and it did not recur. The likely cause is a fork at the edge of the page.

**A wrong guess.** A catch-up of month-old events into a small budget stood still too. The rig had dated them before the rooms' creation, and a room's clock does not go back, so all counted as young.

## Changed tests

Those that changed with the catch-up are as strict as before. The cutover's fault tests pass over only its two kinds of progress lines, and the small steps are smaller.

**Not tried:** Synapse with several event persisters, rooms with really large memberships, a sampled `check` of over two million events, and bridges.
