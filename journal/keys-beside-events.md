# Room keys and their events in one commit

**Problem.** A room key must not be overtaken by the message that it decrypts, and the two go to different shards. So a
transaction stored each to-device message in turn, and then its events. Only one transaction in twenty has a key, but its
origin sends nothing else meanwhile. On twelve machines the p99 of transactions was about 100 ms above that of clients' sends.

`python -m sim run everyday --scale 0.03 --rate 500 --seconds 20 --processes 2`, one node on four AMD EPYC cores shared with
the load, and a temporary 35 ms sleep before each commit. One run each. Clients' sends had a p99 of 133 ms in the first two.

| Option | Reply p99, ms | Trouble |
|---|---|---|
| All keys in one call, then the events | 230 | Two commits in a row |
| Both at once | 177 | Breaks the promise. Built only to see what there was to gain |
| Both at once, with the events let through after a timeout (reasoned) | | Breaks it whenever the device's shard fails over |
| Through the room shard's outbox (reasoned) | | The next transaction's keys could overtake these |
| **Both at once, with the events set aside until the keys are in** | 177 | One more row and call for such a transaction |

**Choice.** The last (`rooms/remote/escorts.py`). The reply waits for both commits, which run side by side, and [now](bugs/an-acknowledged-event-could-not-be-read.md) for the one that lets the events through. The row holds a copy
of the EDUs, so that any front can store them again, harmlessly, and then let the events through. Events that are set aside
are not fetched as missing parents, which would be a way round. EDUs past 32 KiB, and events that will get an error, take the two commits.

## Setting aside no longer saves time

One traced stage on twelve 4-core machines, at 5,000 events/s and 25,000 internal frames/s:

| Call | A second | p50 / p99, ms |
|---|---|---|
| `deliver_each`, for the keys | 71 | 64 / 174 |
| `set_aside`, beside it | 81 | 46 / 136 |
| `let_through`, after both | 81 | 46 / 131 |
| `receive_events`, in other transactions | 1,524 | 47 / 259 |

At the median, letting events through takes as long as receiving them. So setting them aside now serves only the order: it keeps them from being fetched while their keys wait.

**Tried, and not kept:** [setting events aside only once their keys have taken 250 ms](alternatives/late_setting_aside.patch). It passes `tests/federation/test_escorted_events.py`, and was not timed.
By the counts above it saves about 0.6% of the frames, and leaves two commits in a row. By reasoning, it widens the window in which a message can be fetched ahead of its key.

Only one commit in place of two would shorten such a transaction. `let_through` would have to answer before its commit, and the room's reads wait for it, also on a new owner. That was not built.

**The sending side's `last_edus`** is 350 calls a second in the same stage, or 2.4% of the frames. Each sender asks each worker once a round (`federation/send/front/key_order.py`). No reply to a send or a transaction waits for it.
Its answer cannot be remembered, since only a question asked after a message came can clear that message.
