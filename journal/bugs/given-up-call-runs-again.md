# A call that was given up ran after its successor

`record/cut_link_replays_old_write`, found by an independent tester with its own record of requests, a model.

**How it showed.** A link between two nodes was cut for 6 s. A request was answered by way of a relay, and a newer one too. When the link healed,
the first copy arrived and ran: a backed-up room key was deleted, a topic reverted, a refused unban lifted a later ban.

**Cause.** The caller closed its silent connection, but its kernel went on sending. Only a command that wrote has a stored reply, so reads that write, no-ops and refusals had no guard.

**Fix.** A late copy can wait in four places, and each is closed.

| Where | Guard |
|---|---|
| The sender's kernel | A connection with open calls is reset, not closed |
| The network, or a paused relay | Each connection begins with its dialer's name and a rising number. The far end closes that dialer's older one |
| The same, while the shard goes elsewhere and comes back | After a shard opens, a connection's calls wait until its sender has answered on it |
| The worker's queue, or a read of the vault before the first write | The call ends if its connection has closed |

**Cost.** Wire version 4. One round trip for each connection's first call, and again after a shard opens.

**Options that lost.** An ID and a stored outcome for every call: reads would write, and a paused relay can outlast any receipt. The owner's heartbeat number in each call:
it cannot tell two tenures within one beat apart.

**Not closed.** A write that is open at a move's handover is relayed by a front of the new cluster. If the link between the clusters is cut just then, the old front repeats it
through another, and the first front may still deliver its copy. Reasoned, not run.

**Test.** `tests/cluster/test_given_up_calls.py`, the first three.
