# A cut took what a returning server had yet to fetch

**Found by** a developer, a model, in what [an earlier fix](cut-before-delivery.md) left. **Fixed within a bound.**

**How it showed.** A server missed 30 messages, came back, and was sent the newest. A cut five seconds later took the rest, and it could get them nowhere.

An independent tester, a model, lost 15 of 25 with no cut at all: our last member had left, and Synapse pages back only through servers in the room (`leaver_messages_never_reach_synapse`).

**Cause.** Sending a room's extremities settled its debt, though the server had taken nothing else.

**Fix.** A catch-up sends all our own events from the first that was missed, in order, and then the extremities (`catch_up.missed_events`). Until a page is taken, a cut leaves copies of it, as before.

| Trap | Answer |
|---|---|
| A debt for a refused event lasts up to 30 days, and each retry would send all that followed it | Only a write-off starts a replay, which has its own mark (`debts.REPLAYS`) |
| A cut comes while a page is read | The page is read again |
| Most of the room's events are other servers' | A page reads at most 5,000 |
| New events fill the queue meanwhile | They join the debt, and the replay goes on without a rest |

**Cost.** One table. A returning server gets more transactions, and its new events wait behind them, for up to ten minutes. A sender's failover starts that time again.

**Options that lost.** Holding cuts back for a while helps little, since a stock server fetches most of a gap only when somebody scrolls back. Sending the newest first would put the older messages after them in a stock server's timeline.

**What stays open.** A server that is slower than our members would never end its replay, and so never get a new event. After ten minutes it gets the extremities, with a warning in our log, and must fetch the rest.
The bounds on copies stay too: a dead server cannot be told from an absent one, so keeping all that it is owed would fill the disk.

**Tests.** `test_what_is_not_yet_cut_is_sent_too` in `tests/federation/test_undelivered.py`, which fails without the fix, and the three after it.
`test_a_server_that_was_written_off_is_caught_up_when_it_speaks` asserted that only the newest message is sent, and now asserts all 30 in order.

**In 0.6.0** this gave way to [keeping an event owed until it is shown](../owed-until-shown.md), which closes what is called open here. The tests named above were rewritten with it.
