# An ACL dropped an event that a distant message's verdict needed

**Found by** a model that read the code.

**How it showed.** A message was shown before its verdict, and an ACL then denied its server. A waiting ancestor over 500 events back was dropped, so the ban before it never withdrew the message.

**Fix.** If the search ends at its bound while any shown message lacks a verdict, the event is judged. A search with no bound lost: it is quadratic in a flood.

**What is no bug.** Such an event can be accepted. An ACL bars requests and not events, and this one was acknowledged before it.

**Test.** `test_an_acl_does_not_drop_the_waiting_events_that_its_verdict_needs` in `tests/federation/test_withdrawing_stranded_messages.py`, with the bound lowered to 2.
