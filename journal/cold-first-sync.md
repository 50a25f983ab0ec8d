# A first sync with nothing cached

**Problem.** A member of 1,000 rooms must have a sliding window in 100 ms and a lazy `/sync` in 1 s. With ten rooms
of 200,000 members, both held warm. Straight after a restart they took 203 ms and 1.03 s. A log of every block that
the window decoded, with its caller, showed four causes.

| Cause | Remedy |
|---|---|
| Unread counts looked for the place of the reader's last receipt by galloping: a dozen blocks of records for each huge room | If the 200th event from the end is later than the receipt, there is nothing to find |
| They then opened the last 200 events, nearly all joins, to learn that none notifies | The auth graph's node names the sender of a join or leave |
| Reading a room's name tried the table of auth events first. A miss there still unpacks 256 events | The type says which table |
| History visibility and the reader's own member event each opened a pack | A member sees whatever the setting. Local members always have a gist |

**That was not enough.** The test had four shards, a worker for each, and some history still in the engine. With the
defaults on 4 cores (48 shards, two workers) and all history sealed, a quiet machine gave 183 ms and 1.26 s (`d20ff15`).
A room's newest event, name and speaker lie in different packs, and each takes 3 to 5 ms to open for one event.

| Option | Verdict |
|---|---|
| Unpack only as far as the wanted event | Reasoned only. It halves the cost at best, and the checksum covers a whole pack |
| Smaller packs | Reasoned only. Senders and auth events are stored once a pack, so every event would cost more disk for ever |
| Keep each room's newest events and state in the engine | Reasoned only. About 14 kB a room on each copy and in each snapshot |
| Write a gist when a sync has to open a pack | Reasoned only. A read would become a write, and could race a redaction |
| Read the most recently active rooms when a shard opens | Built. With one worker and rooms of 6,000, the window fell from 260 to 102 ms and `/sync` from 1.9 to 1.5 s, in one run each on a busy machine |

Warming moves the work, and does not remove it. It helps because lists are sorted by activity. A member whose newest
rooms are not among the server's 192 most active, or who asks in the first second or two, still pays the cold price.
[Endpoints](../docs/developers/endpoints.md) has the final figures.

**Wrong guess.** The packs looked like the whole cost. With all of them cached, a cold `/sync` keeps three quarters of
its CPU: about 50 engine reads and 13 parsed events for each room, with no function above 7%.
