# One hidden redaction kept a room's history empty

**Found by** a tester, a model: `one_redaction_keeps_history_empty`.

**How it showed.** In version 10, scrollback brought six messages and a redaction, all emptied. Their sender's server gave the true copies, and all were dropped.

**Cause.** An emptied redaction names no target, so any emptied message might be it. The guard against restoring that one was a mark on the whole room, which nothing cleared.

**Fix.** The doubt now belongs to the redaction, covers only what precedes it, and ends when its target is known. Until then, a copy is taken once the moderator's server gives it whole too, since that server has applied its own redaction (`take_true_copies`). Anyone else's redaction reaches only their own server's events, and that server is the one that we ask.

**What lost.** Clearing the mark when the target is found would pass the script. A redaction with a reason, which history visibility hides, never gets one.

**The same mistake elsewhere.** A message that came emptied during a walk, or in a transaction, was not listed at all (`gap-keeps-emptied-messages`). It now is.

**Tests.** `tests/federation/test_hidden_redactions.py`. They replace one whose redaction had no target even when whole, and which read the history only once.
