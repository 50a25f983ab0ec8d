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
