# Replies in many threads cost other rooms their history

**Found by** a tester, a model. 0.6.0 has it too.

**How it showed.** On 30 MB, a remote member sent short replies, each in a thread of its own. A quiet room that was well within its share lost 57 of its 240 messages. Compacting the flooded room to nothing left over 4 MB behind.

**Causes.**

1. Each thread has an unsealed row in each block, for unread counts. Those rows, and the sealed indexes of relations, were not weighed with their room. They came to eight times what the room was thought to take.
2. A cut deleted such rows in its last atomic step, so only the first few thousand, and left the rest to "the next cut". A room whose cuts each pass more leaked them for good. Seven indexes had that limit.
3. Relations are keyed by hash, and went only when a merge happened to rewrite them.

**Fix.**

1. The budget's pass measures both for each room, and they count as its messages.
2. The sweep that follows a cut deletes them all. It pauses, and a new owner finishes it.
3. The sweep estimates what it has killed, and rewrites a table of relations once a quarter of it is dead.

| Option | Verdict |
|---|---|
| Count those rows as the room's floor | Tried earlier: it froze rooms for mere talk |
| Seal the unread counts, and drop a range | A new format, which would have to wait for level 7 |
| Rewrite the relations in a job | The governor would cut again before the space came back |

**A tester of this fix,** a model, saw that dead relations which were too few to rewrite counted against their room's later messages. The estimate is now taken off, and after a failover a room's relations count for no more than its messages' JSON.

**Cost.** A cut takes longer by the rows that it deletes. Now and then it rewrites a shard's relations, at most about four bytes for each that it frees. Rooms with many relations are cut sooner than before.

**What is not repaired.** Rows that have leaked go at their room's next cut, and count against it until then. History that was cut for them is gone.

**Test.** `tests/budget/test_many_threads.py`. The one about a crash guards the new order, and passes without the fix.
