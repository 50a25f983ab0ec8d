# A cancelled invite admitted its user while the kick could not arrive

**Found by** a model, by reading an earlier fix. It then showed on two running servers.

**How it showed.** An invite's answer was lost, the servers were cut apart, and a kick cancelled the invite. Within a minute the invitee joined on their own server.

**Cause.** That server adds an invite that it has signed to its copy of the room, if no transaction brings it within 30 s. It guessed that the sender had stored it.

**Fix.** It first asks the inviter's server, and the room's largest, for the event. `make_leave` lost as the question: a Cairn takes that for a decline of an unsettled invite.

**Cost.** It needs level 7. Such an invite is not shown while none of those servers answers, and is dropped after a week, as before.

**Tests.** Two in `tests/membership/test_late_transactions.py`. The first one's scene let the user in without the fix.
Two older tests on a bare shard expected the invite to be added with no question. They now also take the front's step.
