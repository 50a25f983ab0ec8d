# Late writes got past the guard as second steps, or with no sender

**Found by** two testers, both models, with paused nodes and slow or cut links.

| How it showed | Cause |
|---|---|
| A given-up call with the operator's token lifted a suspension. A `/refresh` or `/login` ended the newer session | The roll call needed a signed-in sender |
| A given-up join undid a leave, and a deletion removed a newer alias | A first command that wrote nothing lifted the guard |
| An old read marker replaced a newer one | It was its request's second write |
| A late transaction put back an old receipt | The last to arrive stood |

**Fix.** [Late writes are judged by their subject](../late-writes-go-by-subject.md), which has the options and the cost. Another server's receipt is ignored if it has an older date and is for no later event.
The date alone lost, as a clock may be set back. That costs a read for each remote receipt, also in a flood.

**Test.** `tests/cluster/test_late_writes.py`.
