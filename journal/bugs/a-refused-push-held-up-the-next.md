# A refused push held up the next, and badges stayed too high

**Found by** independent testers, all models: `clients/refused_push_delays_others`, `clients/badge_stays_after_partial_push` and `clients/badge_stays_after_restart`.

**How it showed.** While a healthy gateway refused one notification, each later one waited up to 16 s. A badge stayed too high if the member read what a gateway had failed on,
and whenever their pusher had moved to another front.

**Cause.** A pusher slept between tries. It sent a bare count only if nothing else was owed, and knew the phone's badge only from memory.

**Fix.** It goes on with new notifications until the retry is due, and stores no progress meanwhile. The badge is stored before it is sent, and a lower count is sent
whatever else is owed. A bare count waits until every shard has answered, as it could otherwise clear a badge during a failover.

**Cost.** A row for each pusher (table 224), and one more write when the badge rises. A gateway that is down gets each new notification once, besides the retries.

**Test.** `tests/client/test_badges_and_refusals.py`, seen to fail without the fix.
