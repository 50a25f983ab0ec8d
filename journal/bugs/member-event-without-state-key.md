# A member event with no state key skipped the auth rules

**Found by** an independent rooms tester, a model: `rooms/stateless_member_event`.

**How it showed.** A server with no member sent `m.room.member` without `state_key`. It was shown, and our next event cited it.

**Cause.** Any event without a state key counted as a message, whose verdict is reused for others of its kind. This one's kind was that of a real join.

**Fix.** A member event is judged by its kind only if it is a plain join or leave. That covers the precedents of leaves and profile changes too.

**Cost.** None. Such events that a room already holds stay. They are in no state.

**Test.** `test_a_member_event_without_a_state_key_is_not_judged_like_a_join` in `tests/rooms/test_one_body_for_an_id.py`.
