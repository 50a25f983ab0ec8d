# Damage to a single node's log passed for an unfinished write

**Found by** a developer, a model, as what [an earlier fix](a-single-nodes-log-had-no-checksums.md) left.

**How it showed.** After a power cut that lost `commit-count`, damage to the last frame of the last commit but one dropped two commits in silence. That was known for the 3% of frames whose header lies in two sectors.
The new test showed it at every frame, if the damage wiped the commit mark or its sector.

**Cause.** The only evidence that a later commit had begun was the mark in the damaged frame itself.

**Fix.** Every commit writes its number to the digest's page. The log now reads that page's versions in all frames of the write-ahead file, also past damage, and refuses to open if SQLite recovered less than the commit before the highest (`count_in_frames`).
A commit begins only once the one before is synced, and an unwritten sector holds an older number, so no unfinished write can be refused.

| Option that lost, all reasoned | Why |
|---|---|
| Believe the mark if the frame before is sound | The sector may have been written between the two frames, so a sound log could be refused |
| Truncate the file at each checkpoint, so that no old mark is left | Every sync would also write the file's size |

**Tests.** Two in `tests/storage/test_embedded_log_damage.py`. One damages a real log in three ways at all 64 places of a frame, and failed without the fix. The other tears 199 commits at random, and none is refused.
They replace an expected failure on a bare SQLite file with no count, in which that damage and a torn write really look alike.
