# Starting on starved cores

**Problem.** Launches of twelve nodes on one machine had timed out a few times when its cores were full. Pinning all twelve to one
shared core made that happen in every try, and showed two ways in which a start would *never* have ended.

| Seen | Cause | Now |
|---|---|---|
| For two minutes every supervisor was "waiting for" all twelve, itself included | All 144 TLS handshakes advanced in step, all ran out of their 2 s together, and all began again | Supervisors on one machine wait 20 s for a connection. Between machines a long wait would slow the recovery from a partition, and the cores are not shared |
| "No node that answers has a readable copy of the log", on a cluster that had never had one | A founding that takes over 15 s is stopped and tried again. One member had just made its write-ahead file, and written nothing in it. That looked like a damaged log, over which a new one is rightly never founded | A single file with a sound header, no entry and only zeros after it counts as an empty disk (`wal.is_blank`) |

Deleting the directory after a failed founding would have been simpler, but would not cover a first start that the operator interrupts.

On one such core the log then had voters after 95 s, where before it had none after 120. **The launch still missed the rig's 120 s**, as it did
on two such cores before and after. There the log was up within 25 s, and the rest was workers starting and handing over shards.

## Still unexplained: remote delivery that stalled for 5 s after a start

It was [seen twice](cheaper-fronts.md#faults-found-on-the-way), in early builds.

- It was not the front that could hang in `accept`. The line that caused that was written later.
- A poll that was parked on a shard that had moved slept out its 15 s, until 8c8ce95. Shards move just after a start, and that fix came
  shortly before the stalls were written up, so it fits. But 18 runs of the commit before it, 12 of them with workers held back to force such moves, showed no stall.
