# Redacting all of a user's events

An admin needed 30 s for 200 redactions through the client API. The target was 10,000 in 30 s.

## Choices

| Question | Chosen | Lost |
|---|---|---|
| Finding the events | Scan the bodies, newest first, in the background | An index by sender would cost every event a row, for a rare job |
| Finding the rooms | Every shard looks through its own | The account lists neither forgotten rooms nor a remote user's |
| Where progress lives | On the room's shard, committed with each redaction | One row on the user's shard would repeat a batch after a fault, and miscount it |
| Who drives | A front's task, which takes its bytes from the lane for redactions | A shard's job is simpler, but would write past the budget |
| Default limit | None | Synapse's 1,000 a room reports success and leaves the rest |
| State events | Only the user's own member events | A redacted `m.room.encryption` or ACL breaks the room |

The alternatives were reasoned about, not built.

Compacted messages are out of reach, since anchors and `AUTHORSHIP` are keyed hashes. Keeping IDs would add 32 bytes
of floor to each message's 8. A peer could be asked for them by `/backfill`: that was not tried.

## Measured

`tests/moderation/measure_redaction.py`: 10,000 messages in one room, ordered with `synadm`, on three nodes that share three cores.

| Scene | Until `complete` |
|---|---|
| Alone | 11.7, 12.1 and 9.2 s |
| Shared with Synapse, and the room's node killed at once (one run) | 16.9 s |

Synapse showed all 10,000 as redacted after 957 s. It ran on SQLite, on the same cores beside other tests, and took about
22 events a second. Half of that time went on the messages themselves. None of them was compacted.

## Wrong guesses

- A test expected a message that had just been cut to survive on Synapse. It was redacted, from the copy that the cut keeps
  until delivery is recorded. The test now stops Synapse, so that the copy is certain.
- A flood of 60 KB messages for 100 s never got "budget is full" from a 200 MB server. The test lowers the line instead.

## A shutdown straight after a redaction

In the manual's order, the members left while the redaction ran, and 1,453 of its 1,501 events failed for good. The leaves now wait
for each job on the room's shard that has not passed the room. That can include a job for an unrelated user. A block holds at once.
A warning in the manual lost, since nobody can join a private room again to repeat the job.

## Deleting a room

Only the shutdown is built. A purge is refused, since answering "complete" with the state still on disk would be false.
What a purge needs:

- Each table must declare whether a room owns its rows, by prefix or by ID. About 175 tables are declared in the layers that know rooms.
- An end to a `Room`'s life. About 170 calls open one, and readers hold it across pauses with no lock.
- A tombstone. The next prefix is the last head's plus one, and anchors, which are keyed by hash, would point into the next room.
  It must also keep the last checkpoint.
- Former members' next sync, and absent servers, must still get the leaves.
