# `cairn up` could restart a node before it had judged why it ended

**Found by** the full test run: `test_a_newer_format_stops_the_server_with_a_clear_word` once saw a traceback between "ended with code 65" and the final error.

**Cause,** inferred from that order and the code, as the traceback was not kept and about 35 repeats showed none. One task restarts nodes that are not running, and another judges each exit. If the launcher was held up while a node died, the first could come first.
The second then gave up, and interrupted the new process while Python was still starting.

**Fix.** A node counts as running until its exit has been judged, and none is started once the launcher is stopping.

**Cost.** None is known.

**Test.** `tests/node/test_launcher_waits_for_an_exit.py` forces that order. Without the fix it saw four starts in place of one.
