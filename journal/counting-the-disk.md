# Counting the disk instead of walking it

**The problem.** A node measured its disk as `du` does, and rested twenty times as long as that took. Pacing assumes a reading that is one or two seconds old.
With 650,000 fragment files a walk took 3.2 to 3.8 s (warm cache, ext4), so the reading would be over a minute old, and writes could pass the budget unseen.

**The design** (`storage/vault/usage.py`). Each folder has a count that rises before a file is renamed in, and falls after one is unlinked. A reading adds up the scratch
directory first and the folders after it, so a file that moves between them is counted twice at worst. The log, engines and process logs have few files, and are still walked.
The rest between readings is now at most a second.

| 650,016 files in 48 folders, three alternating runs | Seconds |
|---|---|
| A reading by walking | 3.2, 3.8, 3.2 |
| A reading by counting | 0.0005, 0.0004, 0.0005 |
| The one count at a start | 4.9, 5.4, 3.8 |

| Option | Why it lost |
|---|---|
| Saving the count | A crash falls between the rename and the saved figure. Making that safe costs another sync for each fragment, and a disk put back from a copy defeats it |
| Free space from `statvfs` | Other programs share the file system |
| Sizes from the files' names | Misses directories' own blocks and foreign files, and a file system with larger blocks |
| Storing during the first count | The node has no reading yet, so the governor uses its last recorded one. That is safe only while the vault does not grow |
| Locking a folder for its recount | With few shards one folder is most of the disk, so readings and writes would wait for seconds. Changes are noted during the walk instead |

**What it costs.** Four more `stat` calls for each stored fragment, beside its two syncs. At full size a node that starts takes no fragment for about five seconds, or longer
on a cold disk, and writers treat it as any slow node. Its first report already waited that long.

**Other programs.** A folder whose time of change is not the one that we last left is counted again at the next reading. A change within the same tick of the file system's clock
as one of ours, or inside a file, waits for the scrub.

The same sign makes the node list the folder again. Before that, `rm -r` on the vaults of two running nodes in five left the cluster "healthy" with 756 blobs short of spares, for the 35 s until `cairn verify` read them.
A node noticed the erasure when its scratch directory went, and listed the folders that `rm` had yet to reach. Removing one folder did the same every time. Only the scrub would have told, which at full size takes hours.
A listing that has changed is compared once more, as the end of a long removal may hide behind one of our own writes. It costs a `stat` for each folder asked about.

**A wrong guess.** I first left `mkdir` outside the count. Each new folder then looked like another program's work, which the test that forbids listings showed.

**On a running node** with 650,000 blobs of 1 kB, on tmpfs, after `kill -9` and a start: the reading equalled `du` to the byte, and ten new blobs each showed in it within 0.21 s.
`cairn up` said that it was ready only after 68 s, on a badly overloaded machine, because it waits for a survey of every blob.
