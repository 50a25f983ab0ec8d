# Pursuing every gap at once

**Problem.** On twelve machines, a room with 206 events/s fell 187 s behind, with CPU to spare. One remote event in a
hundred had a withheld parent, and every later remote event descends from it, so the whole room passes through the inbox.

In the [first design](closing-gaps.md) a front claimed one origin's tray, had the shard scan all of it, fetched, stashed
and scanned again, with a commit between each step. A parent in another tray counted as "being seen to" for 3 s.

**Wrong guess.** We thought that the serial commits alone were too slow. They were not: the old code kept up at 1,000/s
with 60 ms commits, at 400/s with 150 ms commits, and after one fetch was delayed for 5 s. It took a large backlog to
tip it over. Past those 3 s every tray takes the other trays' events for missing and fetches them again, and each
scan grows with the backlog. It then stayed behind for as long as the load lasted. Every event arrived afterwards.

That fits the real run, which had stalls of 10 to 22 s, and lacked three quarters of the room's later events, the remote share.
It is not proof: we saw a lag that stayed at 43 s, not one that grew to 187 s.

| Option | Trouble |
|---|---|
| Fetch in the front that took the transaction, before replying (reasoned) | It learns what is missing only from a reply, a commit later. A long gap stalls the origin |
| Keep the trays, and raise the 3 s and the limits (reasoned) | Moves the cliff |
| Push what is missing as a topic (reasoned) | Pushes wait for a commit, and need claims and leases besides |
| **The shard calls a front for each hole, and keeps an index of who lacks what** | About 600 bytes of memory, by estimate, for each waiting event. A new owner reads the trays once |

**Choice.** The last (`rooms/remote/backlog.py`, `errands.py`, `releasing.py`). The call is the claim: it ends when
either process does. It does not wait for a commit, as it only reads from a peer. A hole is usually filled before the
child's own transaction is acknowledged. An event whose parent is waiting is not judged until that parent is.
The stored tables did not change.

**Measured** with `python -m sim run everyday --rooms 1 --processes 2 --compact 10s` (30s in the last three rows), one node,
server and load sharing four AMD EPYC cores. A temporary patch slept before each commit, and before fetches in the last
two rows. One run each, of 20 to 90 s. Tests shared the cores in some. Old is `177c5aa` and new is `6aeb41e`.

| Events/s, and commit | `/sync` p50 / p99, ms: old | New |
|---|---|---|
| 250, 60 ms | 239 / 1,552 | 165 / 251 |
| 500, 60 ms | 690 / 2,013 | 170 / 256 |
| 1,000, 60 ms | 1,173 / 2,095 | 554 / 1,105 |
| 400, 150 ms | 1,954 / 4,054 | 1,271 / 1,715 |
| 250, 60 ms, one fetch 5 s late | 234 / 3,003 | 172 / 565 |
| 500, 60 ms, no fetch answered for 25 s | **35,151** / 42,934 | **532** / 25,020 |

In the last row the old code made 644 requests for 332 withheld parents, and the new one 279. From 1,500/s the room's
worker was full, but over a third of its time went to readers who paged through `limited` syncs, and almost none to the inbox.
Once that paging had been moved to the fronts, and without compaction, `/sync` p99 was 419 ms at 1,500/s with 60 ms commits, and 527 ms at
2,000/s with 30 ms commits. At 2,000/s with 60 ms commits the replies themselves queued for 4 s, and `/sync` added nothing to that.
The likely limit there is the eight origins, which each send at most 25 events a transaction and one transaction at a time.

A walk of 50,000 events took 6.3 s, half of it Ed25519, and judging them 6.7 s, in a new room.

## Parents that nobody has

The old tray was retried a second after each new event. Now each hole rests for itself. With scripted servers cut down to
200 events of memory, and fetches delayed until they had forgotten, the old code made 14,929 requests in a run of
60 s, and the new one 511 in a run of 40 s.

## Children before their parents

An early run reported 456 of these, and we blamed the scripted servers for forgetting. In the two runs just described
they did forget, and **no child came before its parent**: a server that has forgotten cannot give the state either, so the children wait.
With `--compact 1s --sync-pause 6` and nothing forgotten, the report appeared at once. A reader had fallen behind the cut, and the
workload's readers ignore the mark. The early run was overloaded and had `--compact 10s`. Giving the servers more memory was
harmless, and hides no fault of order.

The promise checker then found a real way to the same report. After one failed request to the origin, another peer's
word for the state was taken at once, which left a marked but needless gap. Cairn now waits a minute for the origin.

## Members left out of a join

An event whose server is away cannot be verified. Taking the resident's word for it would let that resident forge state.
Feeding it in later as a late event would make an ancient event an extremity that we cite. So it is kept aside, and once
verified it is added to each extremity's state wherever its key is empty (`rooms/remote/left_out.py`). Older states are
not rewritten. Only this option was built.

That still rejected the member's first event whenever it cited anything but an extremity, which a returning server
usually does. Rewriting every state since the join has no bound (reasoned). Instead the state before the join is
filled in too, and an event that a later state rejects is judged once more with the restored events that it cites
(`rooms/restored.py`). Accepted events pay nothing for this.

## The repeat that stayed

A late link could make an older token repeat an event. We thought that the cure was a write for each sync, and [were wrong](moved-events.md).

## Conformance tests that script the requests

Five Complement tests fail on the walk, as they did in 0.1.0. We first thought that the two for state resolution 2.1 failed
because their peer drops the connection near the end of the gap, which did block the walk. With that fixed, Cairn fetches the
rest through `/event`, and never asks for the deliberately wrong state that the tests wait to give. Passing those two and
`TestCorruptedAuthChain` means taking a peer's word for a state that we can work out. Passing the other two means dropping
an event that we have acknowledged. We do neither.

## The lost end of a download

uvloop drops the bytes that it has not decrypted when a socket closes without ending TLS while the reader is pausing.
A slow reader lost the end in 5 of 12 downloads. With TLS reading nothing ahead of a paused reader it lost none, and the retries went.
