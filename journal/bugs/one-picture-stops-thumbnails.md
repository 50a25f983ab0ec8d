# One picture stopped all new thumbnails

Found by a tester, a model, with a progressive JPEG of 200 kB and 1,500 scans.

**Cause.** Two threads took pictures in order of arrival, with no limit of time, and went on after a hang-up.

**Fix.** Child processes make them, under a timer of processor time. Each picture gets 1 s. One that needs more starts again with 20 s, and only one such runs at a time. A front remembers which pictures ran out. Parties take turns, and a request that hangs up leaves the queue.

**Options that lost.** Counting a JPEG's scans mends one format's one trick. A single long limit would let two accounts hold both children.

**Cost.** Up to two more processes for each front that has made a thumbnail, and a second more for a slow picture.

**Tests.** `tests/overload/test_slow_pictures.py`, `tests/runtime/test_child_pool.py`.
