# A live move from Synapse missed some changes

**Found by** a second reader, a model, from the code and by comparing answers. Four threads did about 45 kinds of request at random, on a real Synapse and its peer.
Meanwhile `start` and rehearsals ran back to back, and the commands, the nodes, Synapse and PostgreSQL were killed.
About 500 answers a run, for every room and account, were then compared before and after the cutover. No release had these bugs.

| What went wrong | Cause | Fix and cost |
|---|---|---|
| An erased member's name and avatar came back in their old member events | Synapse empties those events in `event_json`, and sends no redaction. That table had no trigger | It has one. Each event that Synapse censors is read once more |
| A key backup came back if its account was closed and reopened between two rounds | Closing deletes a version's row, and only rows marked as deleted were followed | A deleted row drops the backup too |
| A reactivated member's messages stayed erased | Cairn's own reactivation only ends an erasure, and Synapse's undoes it | The copy ends it at time zero |
| In one run of eight, a member who had joined was only invited | Reasoned, not reproduced: Synapse notes another server's invite before the room judges it, a round copied that over the join, and joins are never copied back | An invite or knock does not replace a join that the room has told |
| A member who joined after an erasure could have kept sight of the erased text | Reasoned, not reproduced: the first copy began on history while the erasures might still be on their way to a room's shard. Only later rounds waited | The first copy waits too, once. `test_erasures_precede_joins.py` checks the order |
| History that Synapse backfilled was dropped | A room places such an event only after its child. The queue was taken 5,000 rows at a time in any order. Synapse also stores a backfill oldest first, so a round could fall in the middle of one | A round goes through them by falling depth. They stay in the queue, and are offered again with any deeper one. That keeps a row for each until the move ends |
| An old invite, and all before it, showed as the room's newest events | An outlier that a backfill places keeps its positive position, so it passed for live | An accepted event that is no extremity waits for its child too |
| With several readers, each read all of its history at once, and saved no progress | A full window was compared with one reader's size, so it looked like the last. The test had two readers, but checked only the result | It is compared with the limit, and the test bounds each read |
| With `--force --long-pause`, held writes got a 500 | Fronts ended the hold after 30 s, inside the fence | The hold lasts 45 s. So do writes wait, if the command dies and no node can settle for it |
| A trigger that was disabled and enabled again, or a `TRUNCATE`, left a stale copy in silence | Only the triggers in force were counted | Their rows' `xmin` is summed, which any change alters. `TRUNCATE` is refused |

**Differences that are Cairn's own rules, and no fault of the copy.** A user who was only invited cannot read the state of a room that they declined, and a banned member can read that at the ban.
A device with no name has an empty one.
[The manual](../../docs/moving-from-synapse.md#what-differs-afterwards) has four more: older tokens, erasures during the move, a former member's state, and listings of rooms never joined.
Each fits what the runs recorded, but their databases were not kept, so the single cases are inferred.

**Tests.** `test_following_changes.py`, `test_one_signer.py` and `test_worn_databases.py`, in `tests/importing/`.
By hand, 102,000 events moved to three nodes with two readers of about 100 MB each. One was killed, and the copy went on from 44,000. `VACUUM FULL` does not change the triggers' sum.
