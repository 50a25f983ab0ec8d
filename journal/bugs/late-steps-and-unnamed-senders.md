# Late writes got past the guard as second steps, or with no sender

**Found by** four testers, all models, with paused nodes and slow or cut links.

| How it showed | Cause |
|---|---|
| A given-up call with the operator's token lifted a suspension. A `/refresh` or `/login` ended the newer session | The roll call needed a signed-in sender |
| A given-up join undid a leave, and a deletion removed a newer alias | A first command that wrote nothing lifted the guard |
| An old read marker replaced a newer one | It was its request's second write |
| A revoked admin, a kicked guest and a deleted pusher came back | The same |
| A deleted room key came back | Adding one was not ordered, and nor was forgetting a room |
| In a move, a `/refresh` that had been refused ran when a node woke | It had no sender |
| A late transaction put back an old receipt | The last to arrive stood |

**Fix.** [Late writes are judged by their subject](../late-writes-go-by-subject.md), which has the options and the cost. Another server's receipt is ignored if it has an older date and is for no later event.
The date alone lost, as a clock may be set back. That costs a read for each remote receipt, also in a flood.

**Test.** `tests/cluster/test_late_writes.py`.
