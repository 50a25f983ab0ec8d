# A cut dropped what a mute Synapse lacked

**Found by** a tester, a model, before 0.8.0 was released.

**How it showed.** A Synapse whose proxy hid every question ran for a quarter of the time. Its queue overflowed at 33 events a second, and a cut came before the repeats had mended that. It never got 144 of 300 messages.

**Cause.** A cut ended all doubts about a [mute](../deliver-first.md) server, so that one which serves nothing back cannot fill `shares.outbound`.

**The first fix** kept copies only once a pull had shown that the server drops events. A cut between the drop and the pull still ended the doubts, and so did one after a pull that went to a third server.

**Fix.** There is one kind of doubt, and a cut treats it like a debt to an absent server.

- The event is copied, within half of `shares.outbound`, which costs no history.
- Copies that only a doubt holds go first, before an absent server's paths. Otherwise one mute server would keep the share full at their cost.
- A redaction, or a removal of that server's user, outlasts its copy, for 30 days.
- Once the copies have gone, the server's pull gets a bridge like any other's.

No rule could keep copies only for the servers that need them. Until it pulls, one that has dropped an event has answered exactly like one that has stored it.

**Pace.** With nothing lost to a cut, the limit of 33 events a second on first pushes could go. The repeats keep it. Synapse 1.167.1 behind a proxy that hid every question got a backlog, and a cut of everything followed at once. One run each, on a busy machine:

| Backlog | All pushed after | All stored after | Lost | Stored after a later one | Fetched as parents, and so in no sync |
|---|---|---|---|---|---|
| 300 | 2.2 s | 31 s | 0 | 251 | 3 |
| 1,000, with a restart after the cut | 6.8 s | 57 s | 0 | 992 | 5 |

**What it costs.** The last two columns: a Synapse that stores over 33 a second had got such a backlog in order. A server that keeps everything had got it as slowly, and nothing tells the two apart. A mute server also keeps its part of the share in use, and each copy has a row for each such server.

**Those rows froze rooms.** They counted as floor. With twelve mute servers, SQLite and a budget of 20 MB, 7,488 short messages left 6.6 MB of them, and the room was frozen though a cut would have freed them. A tester, a model, found that. Now they are weighed with the room's messages until a cut passes them (`tests/budget/test_doubts_are_weighed.py`). So they shorten that room's history: by about 75 bytes for each event and server on SQLite, and 6 on RocksDB. One row for each range of events would cost less, and is not built.

**Tests.** `tests/federation/test_cuts_keep_what_is_in_doubt.py`, and `test_one_that_hides_every_answer_stores_all_of_a_backlog_that_a_cut_has_passed`.
