# The bounds on memory ignore how much there is

K51, admitted in [Memory, counted in bytes](../memory-in-bytes.md#what-is-left), and reproduced by a developer, a model.

A front was held to 300 MB, of which it used 140 at rest. One member asked for pages of 6 MB and did not read them. After about 25 the front crashed, and its supervisor started another.
With 2 GB it stayed up.

**Cause.** Each `MemoryClass` has a fixed limit. Unsent replies alone may take 256 MiB, and connections 2 GiB, in each front.

**Fix.** Four times a second, each worker limits every class to what it holds and a quarter of the memory that is spare beyond 64 MiB, but to no less than 32 MiB (`runtime/spare_memory.py`).
A class that is full by that limit does what it always did: a cache drops its oldest, and the heaviest address loses a connection. The same case then kept its front in three runs of three.

**A fault of the first fix.** A tester, a model, filled a small front's caches, and it then kept only 682 of 2,000 idle connections (`small_front_keeps_few_connections`). Each counts as 48 KiB and takes about 2.
So their limit no longer falls. Other classes can still be left at their floors by full caches: new syncs then get a 429 once 32 MiB of sessions are in use.

**Option that lost.** Dividing the machine's memory among the classes in advance. Few are ever full at once, so it would shrink the caches and the number of connections on machines that have room for them.

**Cost.** About 0.1 ms a look. With memory to spare, no limit changes.

**The second fix.** The floors of the 85 classes added up to 1,564 MiB in each worker. A full cache never shrank, 268 MiB of caches with a fixed size did not follow at all, and nor did connections. So no amount of memory was sure to be enough:
caches could take all that was spare, and an engine or a class below its floor then took the margin.

Now caches of all three kinds are halved while the margin is being used up, down to a sixteenth. The four that hold work under way keep 32 MiB. They are halved again only if the shortage gets worse, since the allocator keeps what they drop, and a rule that waited for it to return would empty them.
Connections stop growing once half of the margin is gone. The floors, a worker at rest, the margin and an engine now come to about 0.75 GB, which is a sum of estimates and was not measured. A node's default number of workers follows from it.

Refusing to start with less lost: a quiet server runs in a fraction of it, and an upgrade must not stop one. Version 1 of control groups is still not read.

**K34 recurred once.** That was a node killed in a three-node `abuse` run. In one more run of `python -m sim scenario abuse`, the highest node took 1,046 MB of its 1,500. In another, on four cores of a busy machine, the rig killed a node after the move's copy:
its processes' peaks added up to 1,507 MB, of which the front had 652 and the shard worker 510. The rig limits each process to the whole cap and adds up peaks that need not coincide, so no process saw a shortage. Under a control group they would have. That was not run.

**Test.** `tests/node/test_a_front_with_little_memory.py`, which was seen to fail without the fix, and `tests/runtime/test_spare_memory.py`.

## Why it stays open

A process must hold its code, and at least one largest request and reply, so below some amount of memory it cannot serve. Nor can it keep other programs from taking what it counted on.
The best is to state the amount, to say when it is missing, and to lose nothing if a worker dies. `tests/node/test_workers_fit_in_memory.py` and `test_a_front_with_too_little_memory.py` assert that. The proof says that there is such an amount, and not that ours is the least possible.

A second reader, a model, rejected that as a proof that the bug is inherent. A front with 16 MiB to spare has room for a reply of 6 MB, and another server could refuse the third such request, or stream it. Ours dies, because its bound stops falling at 32 MiB: three runs of three after the second fix.

**The third fix** removes that case. Classes that refuse work now fall to 2 MiB as the margin goes, and leave its last 16 MiB alone. With the whole margin spare they get 32 MiB, as before.
Lower floors cannot be enough, since a front holds a reply about three times over before any class sees it: as a frame, decoded, and as JSON. So a shard announces a reply of over 512 KiB and sends it in a frame of its own.
If it answers a client's read, and three times its size is not spare, the front skips those bytes as they arrive and answers 429. Writes' replies are never skipped. Shorter pages lost, as they would mend only `/messages`.
The cost is one small frame and one look at the system's figures, about 0.1 ms, for each large reply. A front that stays that short of memory refuses such a page every time.

The old expected failure passed unchanged, and its checks are now in `test_a_front_with_too_little_memory.py`, with a case of thirty requests at once.

The engine's cache and write buffers now shrink like any cache. I expected that to save a shard worker, and it only helps: taking 2,000 messages of 60 kB, one died with 150 MiB to spare before, and now lives with 150 and dies with 110 (one run each).
Sealing, segments and snapshots hold buffers that no class counts, and the caches' least sizes still add up. So `memory-bounds` stays open:
`tests/known_bugs/limits/test_shard_worker_with_no_room_for_its_buffers.py`.
