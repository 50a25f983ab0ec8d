# History that came emptied stayed empty

**Found by** the model that made scrollback ask a message's sender, as what that fix left.

**How it showed.** A third server gave old messages without their text, while their sender's server did not answer. They never gained it.

**Cause.** The sender's server was asked once, for 2 s, and only from room version 11.

**Fix.** Each such message that we may see is listed, and a task asks its sender's server for up to 30 days (`federation/fetch/shard/emptied.py`). Migration 151 lists those that are stored already. It needs level 7.
A room that has had a redaction with no target takes no such copy, since the text may be what that redaction removed.

**What lost.** Asking whenever a reader meets one would make each page wait for a dead server.

**Test.** `test_the_sender_is_asked_for_what_a_third_server_has_emptied` in `tests/federation/test_whom_scrollback_asks.py`.
