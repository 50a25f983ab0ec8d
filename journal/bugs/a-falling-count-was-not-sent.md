# A count that fell was not sent

**Found by** an independent tester, a model: `clients/sliding_count_not_cleared`.

**How it showed.** Sliding sync kept a room's counts after another device had read it. So did `/sync`, if its filter hid the news.

**Cause.** Counts were written only beside other news.

**Fix.** A room is sent if its count has fallen since this session last gave it, or if it has the user's own receipt.

**Cost.** A session keeps two numbers a room.

**What remains.** A change of push rules or of the ignore list counts a session's unread rooms again, since a second tester found that twin
(`clients/count_stays_after_ignoring`). A device that had no session then gets a room's new count with its next news.

**Test.** `tests/client/test_unread_counts.py`.
