# Does memory keep growing?

Seen once by a developer, a model, on twelve machines. **It is still suspected.**

Caches may take over 3 GB in a process, and fill for hours, which would hide a leak. So a copy of the source held each cache at its least size, and counted its objects.
One node and its load shared a core for 75 minutes of `sim run morning --rate 100 --scale 0.01 --budget 2GB --compact 60s`.

| Private memory in MB at minute | 2 | 9 | 23 | 37 | 44 | 58 | 72 |
|---|---|---|---|---|---|---|---|
| Shard worker | 119 | 137 | 162 | 174 | 182 | 195 | 195 |
| Front | 136 | 179 | 219 | 226 | 317 | 318 | 318 |

Both levelled off. The rooms' state grows under this load, and from minute 41 the core was overloaded. The front's step then was a peak that the allocator kept.
The run ended with no verdict on its answers, since a `cairn compact` took over the rig's 300 s. So the flat part was at less than the offered rate, and one node has no ledgers, standbys or etcd.

**One find.** Each transaction that a full inbox put off left a cycle, which held its events until the next full collection. That collection waits while a worker is overloaded. The cycle, in `_receive_all`, is gone. It has no test.
