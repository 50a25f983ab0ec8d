# A node that was down at a cutover stopped all compaction

**Found by** a tester of moves, a model. 0.6.0 does not have it.

**How it showed.** One of a standby's three nodes died before the handover. The new cluster never cut history, and sends stopped once the budget was spent.

**Cause.** A node whose settings are unknown counts as keeping everything, and a standby's nodes declared theirs only when they began to serve.

**Fix.** They declare them once the standby is paired, as those of an import already did.

That missed a restore, where pairing and serving are moments apart, as a tester of fixes, a model, showed. So a node of an unpaired standby writes its settings as its own proxy. One that has never run is still unknown, and `cairn status` says so.

**Test.** `tests/move/test_a_standby_declares_its_settings.py`.
