# Memory, counted in bytes

**Problem.** 100 unfinished transactions with a false signature held 1.3 GB on a front, for ever, since a body was counted only once it was
whole. Searching for more of the kind found heads of 128 KiB, unread bodies of 512 KiB and unsent replies of any size, each for any number of
connections. Some fifty caches were bounded by count, with entries as large as a sender liked. Several had a bound for each shard, so a
worker that took over shards grew.

Everything now belongs to a `MemoryClass`. A cache evicts within it, and anything else reserves. The same 100 requests add 158 MB.

## Who gives way

| Rule | Verdict |
|---|---|
| One limit, first come | Reasoned only. One party fills it, and everyone else is refused |
| A fixed share for each owner | Kept for what cannot be dropped. But four addresses fill the class, and a proxy, which is one address, gets a quarter |
| An owner may hold as much as is free | Reasoned only. Owners who come in turn halve what is left, so twenty leave 128 bytes |
| Wait for room, and do not refuse | Reasoned only. Those who never finish never make room |
| **The heaviest owner loses its newest reservation** | Kept for connections, input and output. It has no constant, and to keep out a party that wants 50 kB takes 2,700 addresses |

The owner of unread input is an address. An origin is only a claim at that point, and an attacker could spread its bodies over many.

Up to 8 KiB each way is counted as part of the connection, so an ordinary request reserves nothing, and reserving costs an event nothing on a front.

## Three kinds of cache

One kind was the plan. But `Cache.put` runs Python and keeps a second dictionary of sizes, which is about three times the cost of what
the path of every event had. So that path keeps `GenerationalCache`, and entries of bounded size use `fixed_cache`, which is the C
library's LRU with a count worked out from the class. A look-up in `Cache` runs no Python either.

## What is left

- Weights are estimates. `deep_size` is tested against `tracemalloc`; those written as formulas are not.
- `tests/runtime/test_bounds.py` finds the usual ways to make a cache. It cannot tell that a plain dictionary is used as one.
- The limits sum to about 5 GiB over both kinds of worker, 2 GiB of it for connections. They [fall while memory is short](bugs/bounds-ignore-the-memory-at-hand.md).
- Rooms' settings and resolvers, and the buffers between processes, have their own bounds outside the classes.
- The allocator keeps what a burst took: a minute after those requests had been cut off, the front was still 147 MB larger.
