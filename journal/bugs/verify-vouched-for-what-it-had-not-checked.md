# `cairn verify` vouched for what it had not checked

**Found by** a developer, a model, who [damaged rooms row by row](../upkeep-at-full-size.md), and by a tester of backups, a model.

**How it showed.** It said "Nothing is wrong" of a message whose text was changed, of an auth graph with a wrong membership or date, and while a node with a third of the fragments was down.

**Cause.** An event's ID covers only the hash of its content, and nothing compared the content with that. Of a graph's node only the key and the links were compared. An audit counts only the nodes that answer.

**Fix.** Content must match its hash, or be exactly the redacted form. That starts with room version 6, as servers hash some numbers differently before it. A node's membership and date must be its event's. The command names storage nodes that are down.

**The option that lost.** Exiting with 1 while a node is down: that is no damage, and `cairn status` already fails for it.

**Cost.** One more parse and hash for each event, not measured.

**What stayed** was [fixed later](verify-passed-a-wrong-state.md). Superseded state was [added later](verify-missed-lost-past-state.md).

**Tests.** In `tests/rooms/test_verifying_by_sums.py`, and `tests/operations/test_verifying_with_a_node_down.py`. They failed without the fix.
