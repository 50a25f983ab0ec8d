# Unfinished uploads filled a front's memory

Found by a tester, a model. Eight accounts began uploads and stopped after 2 MB each. The front grew from 92 MB to 1.5 GB in 30 s.

**Cause.** `store` gathered a chunk of up to 2 MiB, which no class counted.

**Fix.** Each upload or fetch reserves its chunk before it reads, against [its party](../held-for-a-party.md). Large chunks also take turns on their way to a shard, as each is copied several times there.

**A fault of the first fix.** Any heavier party's upload could be evicted. When twenty members sent ten files each at once, 62 got a 429. Now only a chunk that has taken over 5 s to come gives way, and all 200 are stored.
A tester, a model, found another: fetches counted against the member who asked, so two slow servers stopped her uploads. They now count against their server.

**Options that lost.** Reserving bytes as they come: newcomers would then evict the uploads nearest to a whole chunk, and in a crowd none would finish. Writing a short chunk when memory is wanted: a flood would leave others' files in hundreds of blobs for good. A temporary file is outside the disk budget.

**Cost.** A front takes 80 large uploads at once, and 20 from one member. Others wait. With 128, the chunks and the unread input of those that waited came to 350 to 380 MiB, and once passed the test's bound. Now they take 280.

**Test.** `tests/overload/test_unfinished_uploads.py`.
