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

**What remains.** The floors add up to more than a very small machine has. Caches that are sized when they are made, the engines, and what lies outside the classes do not follow. Version 1 of control groups is not read.
A front with 16 MiB to spare under `RLIMIT_DATA` is still ended by unread replies, and restarted: `tests/known_bugs/limits/test_front_with_less_than_its_floors.py`.

**K34 recurred once.** That was a node killed in a three-node `abuse` run. In one more run of `python -m sim scenario abuse`, the highest node took 1,046 MB of its 1,500. In another, on four cores of a busy machine, the rig killed a node after the move's copy:
its processes' peaks added up to 1,507 MB, of which the front had 652 and the shard worker 510. The rig limits each process to the whole cap and adds up peaks that need not coincide, so no process saw a shortage. Under a control group they would have. That was not run.

**Test.** `tests/node/test_a_front_with_little_memory.py`, which was seen to fail without the fix, and `tests/runtime/test_spare_memory.py`.
