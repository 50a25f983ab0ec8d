# Only the largest servers were asked for a new event's parent

**Found by** a model that read the code.

**How it showed.** The sender and the five largest servers refused a parent and its state. A small server that had it was never asked.

**Fix.** Each try after the first also asks two of the others, as scrollback chooses them: the founder's server, and the rest by lot. Going down the whole list lost, since a large room would then never return to its largest.

**Test.** `test_also_for_the_parent_of_a_new_event` in `tests/federation/test_whom_scrollback_asks.py`.
