# Forking a node's workers

**Problem.** An idle node on 4 cores took 375 MB, and the aim was 200. Each of its six processes imported most of Cairn: 45 MB and over a second of CPU.
The supervisor did so for one type and two counters, and the launcher to check the settings.

| Option | Verdict |
|---|---|
| Import numpy, aiohttp and dnspython only where they are used | Reasoned only. About 15 MB a worker, for changes in ten files that any new import would undo |
| A fork server that stays | Reasoned only. One more process, which must pass on signals and exit codes |
| Fork from the supervisor | Reasoned only. It has threads |
| **A process that imports, forks every worker, and ends** | Built: `node/fork_workers.py`. The supervisor adopts the workers, so it treats them as before |

The supervisor no longer imports rooms, and the launcher checks settings in a child. Those two save 22 and 27 MB, and forking the rest.

One run each on Debian's Python 3.11, 3 s after the node was ready. Private memory is the sum of `Pss_Anon`, and each mapped file counts once.

| | Private, MB | Files | **In all** | Sum of RSS |
|---|---|---|---|---|
| 0.3.1 | 332 | 43 | **375** | 547 |
| Now, with the default of two fronts and two shard workers | 190 | 35 | **225** | 448 |
| With one of each | 147 | 35 | **182** | 281 |

So the aim is met only with one worker of each kind. A first figure of 180 MB was wrong: it was the sum of PSS, in which other
programs on the machine took a share of the libraries. The simulator reports the sum of RSS, which counts shared pages for every worker.

A worker that dies is started by itself, and then shares nothing. Reference counts also write to shared pages, so the saving shrinks somewhat under load.
