# Eight faults whose causes were only inferred

Each had been fixed at a cause that no run confirmed, so they were listed together as `unconfirmed-causes`.

**What was missing.** Two of the fixes had no test, and one of those only made its race rarer.

- [Two clusters drew one address](two-local-clusters-drew-one-address.md). A block of ports is now claimed when it is drawn.
- [A key that leaves the cache](slow-read-erased-a-fetched-key.md) now has a test, which fails without that half of the fix.

**The attempt.** The tests of all eight, 13 cases, ran 50 times on three cores, while the load on the 32-core machine was 48 to 142. All 650 passed.

That shows that the supposed causes stay fixed under load. It cannot show that they were the true ones.

| Fault | Test |
|---|---|
| [A standby over its budget](a-standby-passed-its-budget.md) | `test_a_busy_nodes_earlier_reading_frees_no_claim` |
| An address in use | `test_local_addresses.py` |
| A sound event refused for its key | Two in `test_notaries.py` |
| [Precautions lost at a join](a-lapsed-join-lost-its-precautions.md) | `test_a_join_whose_lock_lapses_is_not_stored_without_its_precautions` |
| [A silent pusher](pushers-stopped-after-a-change-of-fronts.md) | `test_a_front_that_lost_a_shard_while_following_it_starts_its_pushers_later` |
| [A member who was only invited](live-move-missed-changes.md) | `test_an_invite_that_races_a_join_does_not_replace_it` |
| [A child before its parent](full-inbox-reorders.md) | `test_gaps_larger_than_the_inbox.py` |
| [Resets in a stampede](a-stampede-reused-closed-connections.md) | `test_sim_idle_connections.py` |
