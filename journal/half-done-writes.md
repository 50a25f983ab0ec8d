# A write that fails half way

**Problem.** Other tables followed a room through observers that "must not raise". One did: in a version 9 room with
`"notifications": []`, which the auth rules accept, working out who a mention alerts raised a 403. The shard keeps the writes
of a refused operation, so the event was stored and the room's head was not. After a restart the next event took the same number.
A design review found it by reading. No test had sent content that is valid but odd.

## What a failure should do

All of these were reasoned about, and the last was built.

| Option | Why not |
|---|---|
| Fix that one reader | It is done too (`LenientLevels`), but the next such bug would corrupt a room again |
| Undo the event's writes | Rows can be undone, but a dozen caches and the head in memory cannot. Throwing the shard away is the undo that we already have |
| Close the shard on any error | The sender retries, so one message closes it for ever |
| Skip any indexer that fails | A vault that is away for a second would leave an index wrong for good |
| **Choose by what has happened** | Below |

| The failure | What follows |
|---|---|
| A passing fault, anywhere | The shard closes, and the write is tried again in full |
| An indexer, before it has written | At first it was logged and skipped. That lost an effect, so it now counts as anything else |
| Anything else | The shard closes. After twice, that process refuses the event, known by its sender, type and content, as a retry has a new ID |

So a bug costs two reopenings for each distinct event on each process, and never a wrong row. A sender who knows such a bug can still
send many distinct events. Refusing the sender or the room instead would lose innocent events, and seemed the greater harm.

The 14-file import cycle came from `Room` offering the writes that take a `Room`. Moving the reads to a base class, `StoredRoom`,
ended it with no change to any caller.

## Repairing what 0.3.1 left

Only rooms before version 10 whose power levels ever had such a `notifications` can be damaged, so each shard looks at those once.
`tests/operations/damaged_keepsake.py` made four damaged rooms with 0.3.1.

| What is found | Repair |
|---|---|
| The event is stored, and the head is behind | The head moves on. The first plan was to delete the event, but members had seen it, and its rows were whole |
| Its number was reused | Its body is gone. Its anchor and its relations are removed, so that it is unknown and no longer another event |
| It was a state event, and its number was reused | The key gets back its earlier value, and the counts are made again |

Two things cannot be repaired, and `cairn verify` and `cairn status` go on naming the room: a wrong state value that has since been replaced or digested
in a checkpoint, and an overwritten event that others cite. A retry's second event stays too.

Anchors are ordered by a keyed hash, so checking one room reads the whole shard's. A bit for each event number finds two anchors that
share one, and only then is a body read.

## The property test

`tests/federation/test_any_content_is_safe.py` replaces one or two values in 23 kinds of real content, and reads the result in every way.
Its first two seeds passed, and ten found that upgrading a room failed on a malformed level. It found another fault by accident, as its first version went on building on
events that had been rejected: `/event_auth` for an event that cites a rejected one gave a 500, on which Synapse backs off from us.

## Not every write was counted

A tester, a model, planted a failing indexer in the other kinds of change. Only an event's own commit was counted. So an indexer's bug in a cut, in moving an ancestor, or in a copy that brought an event's content closed the shard at every retry, without end.

**Fix.** `failures.guarded` counts and refuses any write, and now covers those, stranded messages and the corrections after a long gap. The count lasts half an hour, so such a bug costs two reopenings in that time.
**Cost.** A room whose cut or correction is refused is passed over meanwhile, and the log says so.

No real trigger is known: 11,760 events with odd content, state keys and timestamps, in five room versions and with cuts between, closed no shard.

**Test.** `test_no_other_change_keeps_closing_the_shard`. All three cases failed without the fix.
