# A banned member synced a message from after the ban

**Fixed** for `joined` and `invited` visibility. The manual admitted it, and a tester, a model, reproduced it.

**How it showed.** The ban's server went down before it told us. A third server sent a child of the ban, and answered no request. After a minute Cairn showed that message, to the banned member too.

**The cause.** Our own state decided who may read a stranded message.

**The fix.** Under those two settings the message waits for its state, as in Synapse. With `shared` or `world_readable` history it is still shown early.

**The cost.** In such rooms, a withheld parent with no state hides its descendants until some server gives a state after them.

**Test.** `test_none_is_shown_where_a_missing_event_decides_who_may_read` in `tests/federation/test_stranded_messages.py`.

**What is left, and why.** With `shared` history it is `unseen-ban-lets-member-read`. The missing parent may be a message or the reader's ban, and all that we hold is the same. Showing the child leaks it in one room. Withholding it loses an acknowledged message in the other, if its server never returns. No rule avoids both.

**Asking about each reader first** was [proposed](../fixes-left-to-try.md), and weighed without being built. It helps only where a server refuses every state and still answers a template truthfully, as the expected failure's proxy does. A server that has sent us a message otherwise has the state there and gives it, or has gone silent, and then answers no template either. It would also take a request for each of our members at each gap. So it would pass the test and leave the common case open.
