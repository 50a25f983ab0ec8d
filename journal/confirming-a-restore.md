# A backup confirms a possible restore, not a write

**Problem.** A continuous backup confirmed changes of password after its mount had dropped or its files had been deleted. A tester, a model, [showed it](bugs/a-backup-outlived-its-directory.md).

**Rule.** An instant is confirmed only while a restore from the named directory would give it.

| Option | Outcome |
|---|---|
| Check the path before each write | Lost. An unmount between the check and the write still leaves secrets under the mount point, and tidying could read an empty listing there |
| Write through the locked directory's descriptor, and compare it with the path before confirming | Chosen. Every read, write and deletion of a run concerns one directory |
| Check only the label and the last increment | Lost. It misses a deleted blob or an earlier increment, for up to a day |
| Look at every file at every instant | Lost. A large backup has a file for each upload, and there are up to 20 instants a second |
| List the folders whose time of change has moved | Chosen. A listing that takes over 0.1 s is followed by ten times as long a rest |
| A random ID in the label, and in the log's report | Lost. It cannot tell a bare mount point from a directory that was emptied on purpose |
| The mount point in the log's report | Chosen. A restart on the bare mount point is refused before anything is written |

The options were judged by reading, and not timed.

**What is mended.** A blob is copied again, a point or increment is replaced by a new point, and the label is written again from memory. Only a lost or emptied directory ends the command.

**What remains.** Damage inside a file is found by the reading at each start and once a day, as nothing shows it sooner. A backup that resumes confirms before that reading has ended: waiting would refuse changes of credentials for hours on a large server. A network file system may cache a folder's time of change, and so show another machine's deletion late.
