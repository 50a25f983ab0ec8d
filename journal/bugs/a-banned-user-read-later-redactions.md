# A banned user read later redactions, references and replies

**Found by** two independent testers, both models: `clients/banned_user_reads_later_redaction`, `access/banned_user_reads_later_redaction`.

**How it showed.** A banned user got the sender and reason of a later redaction, the IDs of later references, and a thread's count with later replies.

**Cause.** An event was judged for its reader, but what is embedded in it was not.

**Fix.** Each part is judged. Clients need a whole event in `redacted_because`, so an unseen redaction is replaced by one that tells nothing. `/threads` leaves
out a root with no reply that the reader may see. Shared pages never held redacted or bundled events.

**Cost.** For a former member, or a thread that began before a member joined a room with hidden history, the count reads the replies.

**What remains.** `/threads` is in the order of each thread's last reply, seen or not.

**Test.** `tests/client/test_what_readers_may_not_see.py`.
