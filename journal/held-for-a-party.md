# What is held across a wait counts against a party

**Problem.** Testers, who are models, found seven ways in which a few members could take all of something that a front shares. Each was a semaphore or a buffer with no owner, and most outlived their callers.

**Decision.** A request names its party in a context variable: its address, and then its member or server once that is proved. Tasks inherit it, so no function passes it on.

| Held | By | When there is none left |
|---|---|---|
| A place to work | `Places` | The party that holds the fewest goes next. Spare places serve parties that hold none, where work can hang |
| Memory | `MemoryClass`, with `holding` to wait for it | The heaviest party's task ends with a 429 |

Every client's read is cancelled when its client hangs up. Shared work stands in the line of each of its callers, and dispensable work leaves the queue with the last of them.

**Options that lost,** all reasoned.

- A fixed share for each party: four accounts fill four quarters.
- Charging shared work to whoever began it: a flooder could then put a popular file behind its own backlog.
- Cancelling shared work that has begun: a file that takes longer than its client's patience would never reach the cache.
- Letting each caller take a place before it joins shared work: with one free place, a crowd would repeat the work once each.

**Test.** `tests/runtime/test_places.py`.
