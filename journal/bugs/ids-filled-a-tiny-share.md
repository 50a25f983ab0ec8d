# The IDs of one wide EDU filled a tiny share

**How it showed.** Under a share of 100 kB, two servers that each sent to 3,000 recipients on one shard got a 429 in twelve tries over two hours. Until an EDU was delivered whole, each recipient kept an ID, and those alone filled the share.

**Fix.** Recipients are served in the order of their IDs, and after each 32 those IDs are merged into one cursor. It is a row like any other ID, so it is charged, renewed and expired by the same code. 0.7.0 would not understand it and would deliver twice, so cursors begin at level 8.

**Test.** `tests/accounts/test_wide_to_device_transactions.py`, with a crash at every step.
