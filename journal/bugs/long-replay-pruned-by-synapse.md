# Synapse threw away most of a long replay

**Found by** an independent tester of fixes, a model. It came with [the replay](cut-soon-after-a-return.md), and was never released. **Fixed within a bound.**

**How it showed.** A returning Synapse answered 200 to 600 messages and a redaction. It kept about 130, and went on serving the redacted text.

**Cause.** Synapse answers once it has queued the events. When 100 wait in a room, it drops all that another cites. We sent pages back to back, and took the 200 for delivery.

**Fix.** A page counts as paid, and the next goes, once the server's `/event` shows its last event of ours (`outbound/read_back.py`). The same Synapse now keeps all 600, with or without a cut, and prunes nothing.

| Trap | Answer |
|---|---|
| Our last member has left | Synapse answers 403 only for an event that it has |
| The server is slow | Every tenth event that it shows renews the wait of 20 s |
| It dropped that event, or shows none | The next page goes. After three such pages in a row, none waits |
| It was stuck, and then pruned | The room's last 1,000 redactions and removals from the first such page on are sent again, alone |
| New events follow the last page at once | The last page waits too |
| The queue fills during a wait | The wait ends, and the page is sent again |

**Cost.** A few requests for each page, and a catch-up goes at the speed at which the server stores. Copies of compacted events are not bound by the ten minutes, so new events can wait longer behind them. A room with one page asks nothing.

**What stays open** (`cut-before-delivery`). A Synapse that is stuck, or whose `/event` we cannot reach, can still prune messages. Waiting without a bound would keep every room's new events from a server that dropped one event.

**Not a bug.** Neither the replay nor live sending checks the server ACL. The specification's "Server behaviour" for ACLs says that events should still go to a denied server that is in the room.

**Tests.** `tests/federation/test_long_catch_up.py`, which fails without the fix, and `test_replay_to_a_real_peer.py`.

**In 0.6.0** this gave way to [keeping an event owed until it is shown](../owed-until-shown.md), which closes what is called open here. The tests named above were rewritten with it.
