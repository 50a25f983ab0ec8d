# Reading a long thread

## The problem

Clients ask for a thread's pages with `recurse=true`. For every page, Cairn listed every descendant, loaded its body to learn its ID, asked for its children and sorted them all.
Reading 10,000 replies in pages of 100 did that a hundred times, and took 94 s of CPU in a room of 100,000 messages.

## Options

| Option | Verdict |
|---|---|
| Index each relation under its ancestors, in a new table | Not built. It alone makes the first page cheap and could lift the limit of 20,000. It needs a level, a migration, budget rules, and adoption of children that come before their parents |
| Merge one scan for each reply, page by page | Not built. A reaction to the first reply may be the newest event, so each page still asks every reply |
| Remember the list until the room changes | Not built. Any message between two pages brings the quadratic cost back |
| Remember the list, and add new children to it | Chosen: `rooms/history/descendants.py`. Nothing stored changes, so it needs no level |

The list is the same for all viewers, and each page still judges its own events. A redaction in the thread, a moved reply or a cut has it made again.

## Results

Server CPU for the whole thread in pages of 100, on one node. Other work kept every core of the machine busy, so the figures are noisy, and old and new ran side by side.
A tenth of the replies have a reaction, and each walk's IDs were checked.

| Replies | Before | First reading | Second reading |
|---|---|---|---|
| 1,000 | 0.41, 0.34, 0.26 s | 0.04, 0.07, 0.09 s | 0.05, 0.03, 0.04 s |
| 10,000 | 47, 61, 66 s | 0.86, 1.11, 1.58 s | 0.47, 0.43, 1.04 s |
| 10,000 with no reactions, among 100,000 messages, after a restart | Not repeated; 94 s without the restart | 3.3, 3.3, 4.0 s | 0.95, 0.83, 1.01 s |

Only the last row includes a second change: a reply with no children no longer has its anchor looked up. It was meant to speed up the cold reading, and showed no gain that the noise did not hide.
The profile showed why. Half of the worker's time there goes to unpacking blocks of messages, and a thread that is a tenth of its room touches every block. Making the list is an eighth.

## What it costs

- Up to 32 MiB in each worker, at about 750 bytes a relation. A list of under 100 is not kept.
- The first page still reads the whole thread, and so does the first after each redaction in it.
- Each page checks the relations that stay behind a cut, such as a kept poll's votes, so their cost for each page has not changed in kind.
- Each new relation costs one dictionary look-up for each remembered list of its room.

## Scrollback and a cold first sync

Both were suspected of growing faster than their size: ten times the size had once taken 29 and 23 times the CPU. Sizes in between show a step and then a nearly level cost, so neither was changed.
Each figure is server CPU in seconds, after a restart, on the same busy machine.

| Messages paged through | CPU | For each message |
|---|---|---|
| 10,000 | 0.58, 0.52, 0.52 | 54 µs |
| 25,000 | 2.3, 2.2, 2.0 | 87 µs |
| 50,000 | 4.7, 5.4, 4.9 | 100 µs |
| 100,000 | 9.1, 9.3, 9.3 | 93 µs |

At 100,000, unpacking blocks is a fifth of the worker's profile. The likely cause of the step is that a short history is not yet packed.

| Rooms in a first sync | CPU | For each room |
|---|---|---|
| 500 | 0.91, 0.76, 1.30 | 2.0 ms |
| 1,250 | 2.3, 2.4, 2.7 | 2.0 ms |
| 2,500 | 4.1, 5.3, 6.0 | 2.1 ms |
| 5,000 | 12.5, 11.0, 9.5 | 2.2 ms |
| 5,000, on the server of the first row | 14.6, 15.9, 15.5 | 3.1 ms |

The gap between the last two rows was not explained. The figures include the count of rows that follows a start. With no restart, 500 rooms take 0.35 s and 5,000 take 2.7 to 7.2 s.
No profile showed a quadratic step. One constant could fall: `StateHistory._earlier` took a fifth of the worker's time in the first sync of 5,000 new rooms. By reading, a page that is read backwards scans again at each earlier version for a key that was then unset.
