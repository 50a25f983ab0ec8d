# Hidden state was served whole to other servers

**Found by** an independent tester, a model: `access/hidden_state_served_whole`.

**How it showed.** `/state` at an event from before a server joined gave it a replaced topic that `/event` gives redacted.

**Cause.** Only the server's presence in the room was checked.

**Fix.** If it may not see that event, each piece of state is judged as `/event` would. Current state stays whole, and so does what authorisation, visibility
and ACLs read: a server keeps the copy that it gets, and judges by it.

**Cost.** Such pages are not shared between servers, and each of their events is read singly.

**What lost.** Refusing the request: Synapse asks for it while it backfills. Auth chains were [mended later](auth-chains-showed-hidden-members.md).

**Test.** `tests/federation/test_what_outsiders_get_and_give.py`.
