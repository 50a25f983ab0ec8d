# A transaction with a large EDU got a 401 unless its JSON was canonical

**Fixed.** The journal admitted it, and a tester, a model, reproduced it. The peer would have repeated that transaction for ever.

**The cause.** To save memory, a part of over 1 MiB was taken to be canonical when the signature was checked.

**The fix.** It is split at each level and sorted, with only pieces of up to 1 MiB parsed whole. That comes before authentication, so it stops at 100,000 values in a transaction, or eight large levels. With that bound for each part, a tester spent 4 to 7 s of our CPU on one unsigned transaction. Such a part must still be canonical, as Synapse's and Cairn's are.

**Test.** `test_a_large_part_need_not_be_canonical` in `tests/federation/test_refused_items.py`.
