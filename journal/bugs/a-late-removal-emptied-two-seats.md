# A late removal could empty two of the log's seats

**Found by** the project's own reasoning, and known as K10. It had never been shown.

**How it showed.** In a test, a warden stalls between taking stock and removing a seat, while its successor admits another node. The voters fall to N − 2, so a write need not outlive a minority.

**Cause.** etcd's `MemberRemove` takes no guard.

**Fix.** A warden first stores the removal under `n/removal`, by compare-and-swap on what it read when it took stock. Every warden finishes a stored removal before its own next step, and etcd removes a seat only once.
So a late call either fails its swap or has been allowed for. Other steps never lower the count. Nothing is stored while writes are barred, and a removal from before a rebuild of the membership is void, as its seat may be the seed.

**Cost.** One key, one commit for each removal, and one more read each second on the leader. After a power cut between the two steps, that node copies the log once more.

**Test.** `tests/node/test_warden_removals.py` stalls the real warden before each of its calls in turn.
