# A crowd of key queries held others' sends

Found by a tester, a model. While 1,000 members asked for the keys of 5,000, sends took up to 14 s.

**Cause.** `published_keys` passed the shard worker's queue by, and a query went on after its client had left.

**Fix.** It waits with the other reads, by party, and stops at a hang-up. A front also runs only four large queries at once. The worker's queue alone would not do: a query needs all 48 shards, and in a crowd each would be refused by one of them.

**Test.** `tests/overload/test_a_crowd_of_key_queries.py`. At the tester's size the longest send took 3 s, on three full cores.
