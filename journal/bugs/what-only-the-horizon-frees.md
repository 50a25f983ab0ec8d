# Rows that only the anchor horizon frees

**Rejected state beside a gap stayed as floor.** A cut keeps such an event whole until the horizon, as it [may yet become state](../cuts-keep-the-graph.md). But a server that can still cut messages moves the horizon only once anchors take a tenth of the budget, and skeletons did not count towards that. Twenty such events of 10 kB, beside 890 bytes of anchors, would so have stayed for as long as the room was quiet, at the cost of history.
Skeletons now count as anchors. So beyond `history.anchor_min_age` they and the anchors together take at most a tenth.

**Each redaction counted about 160 bytes towards its room's floor,** as two rows in the engine. From level 8 a cut moves them into sealed tables, where they take 39, of which 32 are the target's ID (`compaction/old_redactions.py`).
Sealing them from the start lost: it needs a migration, and puts a sealed read on the path of every redacted event. Rows behind earlier cuts may stay in the engine until the horizon, as before.

**A miss.** The expected failure asks for under 40,000 bytes for 500 redacted messages, and gets 47,000: 20,000 for anchors, 19,600 for these rows, and 7,400 for the cut's own.

**Tests.** `tests/budget/test_redactions_behind_a_cut.py`, and the last of `test_freeing_anchors.py`.
