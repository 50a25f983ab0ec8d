# Eighty slow uploads held up a front's other files

**Found by** a tester, a model, in the fix for [unfinished uploads](unfinished-uploads-fill-memory.md). No release has it.

**How it showed.** While 80 members each sent a large file slowly, other large uploads and all remote files waited for 50 s and got a 429.

**Cause.** Each transfer reserved a whole chunk of 2 MiB before its first byte, and could not go on with less.

**Fix.** It reserves 128 KiB, with which it can always go on. Whatever more it gathers is counted as it comes, in a class for which nobody waits. If that is full, it stores what it has as a shorter chunk.
An upload is taken from its connection 64 KiB at a time, so the rest stays counted there. Files always listed their chunks' sizes, so 0.6.0 reads these.

**Cost.** A file that is stored while 96 MiB are being gathered can have 16 times as many chunks, each of which may waste a disk block on every node. That is why short chunks lost the first time, but a refusal is worse.
A front still takes only 1,024 transfers at once. Beyond that, as before, heavier parties give way and equal ones wait.

**Options that lost,** all reasoned. Letting any newcomer evict a slow upload: 81 honest ones would evict each other for ever. Shortening only the slow ones' chunks needs a timer and a task beside each transfer. Reading a fetch's first piece before reserving mends only small files.

**A wrong step.** The size limit was checked by the number of chunks times 2 MiB, so short chunks got a 413. The new test showed that.

**Test.** `tests/overload/test_slow_uploads.py`.
