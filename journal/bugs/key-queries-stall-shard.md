# A crowd of key queries held others' sends

Found by a tester, a model. While 1,000 members asked for the keys of 5,000, sends took up to 14 s.

**Cause.** `published_keys` passed the shard worker's queue by, and a query went on after its client had left.

**Fix.** It waits with the other reads, by party, and stops at a hang-up. A front also runs only four large queries at once. The worker's queue alone would not do: a query needs all 48 shards, and in a crowd each would be refused by one of them.

With only that, the tester's script still had a send of 5.2 s. I blamed the bodies that passed a stalled window, 64 MiB of which were parsed in one turn. That was a fault, and they now pass 128 KiB at a time, but the wait stayed.
The cause was that a query, being a POST, stood in the front's lane of writes. Among the reads, the longest send is 0.3 s.

**Test.** `tests/overload/test_a_crowd_of_key_queries.py`.
