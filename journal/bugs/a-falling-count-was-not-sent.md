# A count that fell was not sent

**Found by** an independent tester, a model: `clients/sliding_count_not_cleared`.

**How it showed.** Sliding sync kept a room's counts after another device had read it. So did `/sync`, if its filter hid the news.

**Cause.** Counts were written only beside other news.

**Fix.** A room is sent if its count has fallen since this session last gave it, or if it has the user's own receipt.

**Twin.** A second tester, a model, found that ignoring or muting lowers a count too (`clients/count_stays_after_ignoring`). The first fix for that needed the device's session.
Now a token has a hash of the push rules and ignored users by which its counts were made. If that differs, every room that may have had a count is counted and sent again.

**Cost.** A session keeps two numbers a room, and a token is ten characters longer. After a change of rules, a device with no session gets an empty entry for each of its rooms.

**Test.** `tests/client/test_unread_counts.py`. The twin's case with no session was seen to fail without its fix.
