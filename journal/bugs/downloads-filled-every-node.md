# A crowd of downloads took gigabytes on every storage node

**Found by** a tester of overload, a model.

**How it showed.** 2,000 downloads of one 2 MB picture took over 4 GB in each of three nodes' main processes, and nearly all failed.

**Cause.** Each download read its own copy of a whole chunk at once. The replies were late, so each read asked for parity too.

**Fix.** A front shares equal reads, and runs 16 at a time. A chunk that is being sent lies in a bounded cache, and each download holds 64 KiB of it. If the cache drops the chunk, the rest is read piece by piece.

**Options that lost.** Reserving a chunk for each download lets a few slow readers block all others. Reading a dropped chunk again whole could multiply the reads by 32.

**Cost.** Up to 64 MiB of cache in a front. With more than 32 large files in flight, a byte may be read twice. Turns go in order of arrival, so many different downloads by one member delay those of others.

**Test.** `tests/accounts/test_crowds_of_downloads.py`.
