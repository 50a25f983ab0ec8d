# One deadline for a held send

**Problem.** No cutover may hold a request past 60 s. Twelve nodes on too few cores had held requests for 81 and 88 s under `move+erase-twice`. Those records were not at hand, so a smaller run was traced.

## Where the time went

`python -m sim.promises local --nodes 3 --seed 7 --everyday 30 --no-write-off --fault move+erase-twice`, on four cores of a machine whose load was 100 to 230 on 32. Other tests shared those cores, and not equally.
One run each, stopped with no verdict after eight and six minutes of cutover commands. **Neither was seen to hand over,** so no wait below ended in one.

| Longest wait, with its repeats | Before | Now |
|---|---|---|
| A member's send | 50 s | 42 s |
| A server's transaction | 56 s | 46 s |
| A sync, once requests went to both clusters | 239 s | 72 s |
| A server's event, from when it was due | 262 s | 259 s |

The first guess was one long hold. The record shows two other things.

**Syncs piled up for minutes, while their median was 3 s.** Those that were looked at were first syncs of the checker's probes, and their times came in steps of 30 s, which is its timeout. A member gets four first syncs at a time.
A front stops one whose client has left, but the other cluster was never told. So it went on working for every abandoned try, while the live ones timed out behind them. That cause was read in the code and then shown in a test, not caught in the run.

**Servers' events queued behind each other,** in an old cluster that was short of CPU and had just lost nodes. They were 100 s late before any cutover was asked for. The checker counts that against the cutover's window. It is overload, and `copy-slows-serving`.

Reading also showed that a single send's holds could add up. It may wait for 50 s at one cluster's gate, 50 s for the other to see the handover, and 50 s in each call. A write that is open at the handover has 50 s in its call, and then 50 s for each try of the relay.

## Decision

| Change | Why |
|---|---|
| A send that a move holds or forwards, or that is open at the handover, is answered 429 at its deadline by the front that its client talks to. The connection is then closed | Closing is a hang-up, which every hold already heeds: a write that has not begun never does, and one that has is seen through. Its transaction ID makes the repeat safe |
| The wait to see the handover counts against the forwarded deadline | It had a timer of its own |
| A forwarded read is stopped when its client leaves | As it is when it is not forwarded |

Nothing here touches the seal, the handover or the key, and no message between the clusters changed.
On running servers whose new cluster was made to hold sends, two were refused after 54 s, with and without TLS. The one that was repeated was stored once, and the other not at all.

**Options that lost,** all reasoned. A deadline in every call: the relay's format would change, and each new kind of wait would have to remember it. Cancelling the handler: that can leave a write half done.
The same rule outside a move: a wide transaction that ends between 50 and 60 s would be refused for nothing. The same for writes with no transaction ID: a repeat could make a second room.

**Cost.** The server's sweep, every 5 s, now looks at each running request. Sends that a retired cluster forwards keep the bound for as long as it forwards.

## What is left

- The bound is on one try of a send. Its repeats, other writes and reads can still pass a minute on overloaded machines.
- By reading, forwarded requests pass by the lanes of the front that serves them, so overload there does not slow or refuse them as it does others.
- The copy's cost was not changed. [Three earlier tries](cheap-moves.md#resting-more) show that resting more only makes it last longer. In the first run the status did say why the copy could not catch up.
