# A third server replayed a message from before our join

**Found by** a tester, a model: `message_from_before_join_shows_as_new`.

**How it showed.** A message was written and redacted before we joined. A third server sent its old copy, and it came in the next sync with its text.

**Cause.** A walk back from a new event stops at our join's depth, but a pushed event had no such limit. Past the anchor horizon, the list of hashes had only stopped hiding it by chance.

**Fix.** A message that is shallower than our last join is taken only from its sender's server (`is_relayed_history` in `rooms/inbox/arrivals.py`). That is checked when it is sent, and for each copy that waited for a join or a key. If it only crossed our join, a later event cites it, and scrollback fetches it. It needs level 7.

**What lost.** Refusing it from its own server too. That server can post the same text anew, and may be sending a message that was held up from our earlier stay.
Checking at the verdict, where one copy stands for all: a relayed copy could then have cost us the one that we had acknowledged.

**Test.** `tests/federation/test_message_from_before_our_join.py`.
