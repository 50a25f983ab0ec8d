# The bounds on memory ignore how much there is

K51, admitted in [Memory, counted in bytes](../memory-in-bytes.md#what-is-left), and reproduced by a developer, a model. **It is open.**

A front was held to 300 MB, of which it used 140 at rest. One member asked for pages of 6 MB and did not read them. After about 25 the front crashed, and its supervisor started another.
With 2 GB it stayed up.

**Cause.** Each `MemoryClass` has a fixed limit. Unsent replies alone may take 256 MiB, and connections 2 GiB, in each front.

No fix was built. Scaling every class to the machine is a few lines, but many limits are also the largest thing that can be served, or what keeps a large room's work linear.
Each needs a floor of its own, and a trial at that floor. Scaling only the classes that clients fill leaves the sum unbounded.

**K34 did not recur.** That was a node killed in a three-node `abuse` run. One more run of `python -m sim scenario abuse` lost no node and gave no wrong answer. The highest node took 1,046 MB of its 1,500.

**Test.** `tests/known_bugs/limits/test_bounds_ignore_the_memory_at_hand.py`.
