# A member's own settings took gigabytes

**Found by** a tester of clients, a model: `own_settings_take_gigabytes`.

**How it showed.** A member who ignored 19,000 users asked for `/notifications` a thousand times at once. The front took 3.6 GB, and another member's send waited 12 s.

**Cause.** Each request parsed its own copy of the list, and held it, with one more for each call, while it waited its turn on a shard. `/event`, `/context`, `/messages`, relations and threads did the same.
`/keys/changes` fetched all the account data that had changed, and used none.

**Fix.** All of them get their viewer from one place, where a member has eight turns. A turn ends at once if the settings are under 8 KiB, and otherwise with the reply.
From level 7 `/keys/changes` has a call of its own, and before that it takes a turn. Reading push rules joins the worker's queue.

| Option | Why it lost |
|---|---|
| Put the read of the settings in the worker's queue | The copies are held after it |
| Share one parsed list | Each call still encodes it, and a member can change it between requests |
| Turns for everyone | Eight reads that wait for another server would hold up that member's other rooms |

**Cost.** That last wait, for a member who ignores over about 200 users or has as many bytes of push rules. They also make one more call for a page of `/messages`.

**Test.** `tests/client/test_what_a_crowd_of_reads_holds.py`.
