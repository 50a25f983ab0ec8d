# Two Cairns disagreed on an invite after a failed handshake

**Known as** `invite-differs-after-failed-handshake`. A load of handshakes under faults had shown two cases among 788 memberships. Three more runs of its seed showed two among 2,210, and their records were kept.

| Case | Result | Found by |
|---|---|---|
| A knock fails, and the invite that answers it is declined | The room kept the invite | The first run, which came just before [another fix](a-second-decline-was-dropped.md). Its test fails with that fix undone |
| A join fails and is cancelled, and an invite comes. The repeated join outranks it, and is taken back | The member kept the invite | The first run |
| The invite comes after the join was asked for. The join's answer is lost, and it is kicked or taken back | The member kept the invite | Both kept records |
| A second invite is declined while the room still has the first, and the decline is retried | The room kept an invite | Reading |

**Cause.** A handshake ends only the invite that the member had when they asked, or that its leave cites. Any other stayed shown until the half-hourly question. In the last case the retry took a template that cited the first invite for the sign of a newer one.

**Fix.** A handshake that ends and leaves another invite in place has the inviter's server asked about it. That waits until the invite is 10 s old, as its sender stores it only after we have shown it, and the answer only hides it. A retried decline also goes ahead if it cites nothing but what its invite cites.

**Options that lost,** both reasoned. Working the outcome out here needs the room's state. Having the room refuse a join that an invite has crossed would give a 403 in a public room, and do nothing for a Synapse's rooms.

**Cost.** An invite that does stand is asked about for a day, or until it is answered: some 60 requests.

**A question ended a new invite.** One of ten runs of a new test got a 403 for an invite. A `make_leave` that was already under way is the inferred cause, as it counted as that invite's decline. It now ends only an invite that was there when it came.

**Afterwards** two runs of that seed showed no such case among 1,436 memberships.

**A false alarm.** Three of the five runs flagged "after an acknowledged join both servers have leave". Each was a join that found the member joined, while a kick was on its way. The checker excuses that, unless another member's `send_join` follows, which it took for this one's.

**Tests.** `tests/membership/test_invites_beside_failed_handshakes.py`.
