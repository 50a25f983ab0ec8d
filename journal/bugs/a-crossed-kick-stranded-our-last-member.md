# The room kept our last member, and we had them out

**Found by** an independent tester of the record of requests, a model: `crossed_kick_strands_joined_member`.

**How it showed.** A ban and an unban crossed our only member's change of name. The room resolved her as joined. We had her banned, and refused its messages.

**Cause.** The unban was never sent to us, and a room without a member of ours took no event that could have led to it.

**Fix.** A removal that does not cite the member's last join is contested. The room goes on taking events, and a [roll call](../roll-calls.md) fetches the newest if nobody speaks.

**Test.** `test_our_last_member_returns_if_the_room_has_kept_them` in `tests/membership/test_roll_calls.py`, which was an expected failure.
