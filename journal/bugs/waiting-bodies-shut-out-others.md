# Large requests that only waited held up everybody's

Found by a tester, a model. 750 idle sliding syncs, or 300 key queries to a silent server, held other members' requests of over 8 KiB for 30 s.

**Cause.** A body kept its part of its lane's window until it was answered.

**Fix.** While any body has been inside for over a second, others go past the window into a larger class (`net/http/body_window.py`). A sender's share covers both. When that class is full, the heaviest sender's read gets a 429. A write is never evicted, as it may have begun.

**Options that lost.** Leaving the window at each known long wait would miss the next one that somebody adds. Moving the old bodies out, instead of letting new ones past, lets in only 8 MiB a second. One larger window would parse a whole burst at once.

**Tests.** `tests/overload/test_idle_sliding_syncs.py`, `test_a_mute_server_and_large_writes.py`, and `tests/node/test_http_admission.py`.
