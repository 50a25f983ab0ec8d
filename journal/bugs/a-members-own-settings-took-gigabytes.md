# A member's own settings took gigabytes

**Found by** a tester of clients, a model: `own_settings_take_gigabytes`.

**How it showed.** A member who ignored 19,000 users asked for `/notifications` a thousand times at once. The front took 3.6 GB, and another member's send waited 12 s.

**Cause.** Each request parsed its own copy of the list, and held it, with one more for each call, while it waited its turn on a shard. `/event`, `/context`, `/messages`, relations and threads did the same.
`/keys/changes` fetched all the account data that had changed, and used none.

**Fix.** All of them get their viewer from one place, where a member has eight turns. A turn ends at once if the settings are under 8 KiB, and otherwise when the shard has answered.
From level 7 `/keys/changes` has a call of its own, and before that it takes a turn. Reading push rules joins the worker's queue.

| Option | Why it lost |
|---|---|
| Put the read of the settings in the worker's queue | The copies are held after it |
| Share one parsed list | Each call still encodes it, and a member can change it between requests |
| Turns for everyone | Eight reads that wait for one shard would hold up any member's other rooms |

**A regression,** found by a tester of this fix, a model: `paging_stalls_sync`. `/messages` kept its turn while it waited for a silent server, and syncs needed the same turns. A page now reads the settings for each call, and holds none in between. Syncs have their own turns.

**Cost.** A member who ignores over about 200 users, or has as many bytes of push rules, makes one more call for each read of a page. Eight of their reads that wait for one shard hold up those of others.

**Test.** `tests/client/test_what_a_crowd_of_reads_holds.py`.
