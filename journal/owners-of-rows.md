# A row's key names its owner, and members share one pool

## The problem

[Members' limits had no sum](bugs/members-quotas-add-up.md), and [most tables of rooms were charged to no room](bugs/rows-without-an-owner.md). Both cost bystanders their history.

## Who owns a row

| Option | Verdict |
|---|---|
| A longer list of tables | A list is what had drifted |
| An owner in each table's declaration | About 170 edits, and a wrong one shows nowhere |
| **Read it from the key** | Chosen. A key begins with a room's prefix, a room ID or a user ID, and the first byte tells which. A new table is charged with no further step |

## What bounds the members' sum

| Option | Verdict |
|---|---|
| A class with a share set aside | It takes room from history at the upgrade, and needs a refund wherever keys are deleted |
| An equal part for each member | Members who register one by one get 1, 1/2, 1/3 and so on. Twenty-five take 3.8 pools |
| The governor publishes a limit | It is a second or more late, and the flood that showed the bug took about two |
| An equal part for each shard | One upload is larger than a shard's part of a small budget |
| **A member may grow while they hold less than is left** | Chosen. It is the rule by which a switch shares its buffers. The heaviest stop first, and nothing is ranked |

Only the last was built. A shard may let in an eighth of its part of the pool unasked. Before more, it asks all shards for their sums, and tells them of the write that waits.
The check never suspends: the call fails as one that is repeated, so no caller had to be reordered.

The pool is 22% of the space. Of that, 7% lies in unused shares, for what members hold beyond an equal part. That is what the shares can lend with uploads full, so an upload causes no cut.
Lending all of the pool would let a full queue cut history on an ordinary server.

## Cost

- A member who is far heavier than the rest may be refused before their own limit.
- A large write can take one more round trip, and waits while any shard is down.
- Each member is assured of 64 KiB or more of each kind. Like the account itself, that is bounded only by who may register.

## What a tester of the first version found

The tester was a model. Each has a test in `tests/budget/test_floods_of_rows.py`.

- Clients fill a key backup unasked, so it took a member's whole ceiling, and their devices could publish no keys. Backups now count only against themselves, and leave an eighth of the pool.
- Closed accounts diluted the shares for good. Only accounts with a device count.
- Read marks, counts of notifications and indexes of threads counted as floor, and froze a room for mere talk. A cut frees them, so they no longer do.
- Seven members' reports left none for an eighth. A member's first few are now always taken.
