# One member's large replies stopped everyone's reads

**Found by** a tester, a model. It came with [the bound on crowds' replies](crowds-of-large-replies.md), and no release had it.

**How it showed.** A member with 15 MB of account data kept eight first syncs going. Other members' `/messages` and first syncs on that front waited for all of the 30 s, against 0.9 and 2.7 s in 0.6.0. A large space and key claims did the same.

**Cause.** Queued reads waited while their front's connection had 4 MiB unsent. Calls that are in no queue did not wait, so their replies could keep it so for ever.

**Fix.** Only the queued reads' own unsent replies count. The connection notes where each of those ends in its stream. The same script's reads then waited 0.8 and 1.9 s at most.

| Option, all reasoned | Verdict |
|---|---|
| Queue that one call too | Any other large reply does the same |
| Let a read through after a second | A crowd's reads all come of age together, and a frozen front's replies would have no bound |

**Cost.** A connection may hold 4 MiB of reads' replies on top of the others.

**Test.** `tests/cluster/test_reads_beside_large_replies.py`. The second keeps the bound, and passes without the fix.
