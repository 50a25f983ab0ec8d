# Any room could make itself a member's direct chat

**Found by** a tester of clients, a model.

**How it showed.** A stranger made a room that named a member's direct chat as its `predecessor`. When the member joined, it got that chat's tags, push rules and place in `m.direct`.

**Cause.** The join copied them on the create event's word.

**Fix.** The new room asks the old one, which also speaks up when its tombstone changes. Once the two name each other the new room stores that, and later joins copy before they are answered.
Joins that come earlier are noted, and copied then.

**Options that lost.** Asking at every join and storing nothing would miss a join that comes before the tombstone, as every upgrader's does.
Copying for all members at the tombstone would bring back rules that they have since deleted.

**Cost.** A short row for each successor, and for each local member of an unconfirmed one. If the server never hears of the tombstone, nothing is copied. The messages are new, so the fix waits for level 7.
What was copied wrongly stays, since it cannot be told from the member's own choice.

**Test.** The second in `tests/client/test_rules_after_an_upgrade.py`.
