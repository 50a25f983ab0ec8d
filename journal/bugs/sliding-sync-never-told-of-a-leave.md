# Sliding sync never told of a leave

**Found by** an independent tester, a model: `clients/sliding_never_told_of_leave`.

**How it showed.** A room slid out of the window, and the user left it on another device. The client kept it as joined.

**Cause.** A room that was left stayed listed only while it was in the window.

**Fix.** `pos` says how far the user's memberships had come when the connection began. Any room that is left after that stays listed, on every front.

**Cost.** A few bytes in `pos`. Such a room is listed even if the connection was never sent it.

**What lost.** Storing every room that was ever sent, which grows each stored window.

**Test.** `tests/client/test_news_that_a_token_passed.py`.
