# A cut dropped owed messages that fitted the share

**Fixed.** Found by a tester, a model.

**How it showed.** Our member took 95 turns with a third server while a Synapse was away. After one cut, Synapse never got her oldest 14, and the log said nothing.

**The cause.** `keep_through` took a copy's size from its allowance each time that it stored it. In a conversation our message is also the grandparent of our next one, so it counted twice. The real charge stayed under the limit, so nothing warned.

**The fix.** `copies.store` gives the bytes that it added. A cut that runs out of space warns by itself. What 0.6.0 dropped is gone.

**Test.** `test_a_conversation_is_charged_once` in `tests/federation/test_paths_through_a_cut.py`, which got 15 of 24 before.
