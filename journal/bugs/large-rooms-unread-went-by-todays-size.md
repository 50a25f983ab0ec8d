# In a room of over ten, unread messages went by today's size

**Found by** the developer of [the fix for small rooms](old-unread-went-by-todays-size.md), a model.

**Cause.** Only changes of size up to ten were stored.

**Fix.** All are stored, in 16 bytes beside a member event that is kept for good anyway. A member whose rules name a size above ten has each event judged by its own size. Everyone else shares verdicts as before.

**Option that lost.** One table for both would make every busy room look as if it changed too often to share verdicts.

**Test.** `tests/client/test_answers_past_limits.py`, `test_unread_messages_in_a_room_of_over_ten_go_by_the_size_of_their_time`.
