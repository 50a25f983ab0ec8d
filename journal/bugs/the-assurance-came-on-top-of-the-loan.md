# Key backups and assured rows together took all of history's room

**Found by** a tester of the members' pool, a model, as a lead. No release had it.

**How it showed.** On 40 MB, 60 members filled their key backups and then their account data, each within its bound. The floor came to 20.7 MB, where compaction starts at 17.5, and the status said that no room was left for messages. In a test with a quarter of the space in history, the same flood took 22% of that history's room.

**Cause.** Backups may borrow history's unused room, and members are assured of up to 30% of the space. An earlier fix had made the second ignore the first, so that backups could not bar device keys. Nothing then bounded their sum.

**Fix.** The assurance also shrinks as all members' rows together near a limit.

| Kind | That limit |
|---|---|
| Others | 8% of the space above the pool, or above the backups if they are larger. While history leaves more unused, as far as that goes |
| Key backups | A little above the most that could be lent with no history, which the governor now tells the shards too |

So device keys always have room beside the backups, and history keeps about a tenth of its room at worst.

| Option | Verdict |
|---|---|
| Count backups against every assurance | That was the earlier bug: nobody could set up encryption |
| A limit that follows history alone | Once history had grown, a newcomer could store nothing |
| Tell small backups from borrowed ones by their size | A row can measure several times what it was let in as, so small ones would turn into large ones without end |
| Lend less when there are many members | It refuses backups, which cannot be made again, on a server that is nearly empty |

**A tester of this fix,** a model, found that large account data and backups, all accepted while history was empty, used up the 8% once history had grown. Members who held nothing could then publish no keys, and nobody could register. Now only small holdings count against the 8%, and members always share a third of what would be left with no history. `test_history_that_comes_later_ends_nobodys_assurance` shows it.
CI also had a registration refused while a large backup was under way, which the sums count for a moment as if it were of another kind. The 8% no longer depends on those sums, and a shard that has let in much hears from the others before it refuses (`test_a_large_backup_that_is_under_way_bars_no_small_write`).

**Cost.** On a server whose pool is full, members are refused sooner: they share 8% of the space, instead of up to 30%. Many small backups can still take their 30% from a full server's history, as the manual says.

**Test.** `test_what_is_assured_does_not_come_on_top_of_what_is_lent` in `tests/budget/test_the_members_pool.py`.
