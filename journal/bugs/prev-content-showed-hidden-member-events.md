# `prev_content` showed hidden member events

**Found by** an independent tester, a model: `clients/hidden_member_history_in_prev_content`.

**How it showed.** In a room whose history is hidden from newcomers, they read earlier names and a ban's reason beside the state.

**Cause.** The member event that was replaced was taken from the auth events, before the check of visibility that other types get.

**Fix.** The check is made on reading, as the stored gists also serve the timeline. If the state before an event is unknown, the room's present setting decides.
Rendered state is shared by readers, so a reader's own member event is rendered apart: clients need its invite to tell a direct chat.

**Cost.** A record is read for each member event that is rendered, unless the room's history has always been open.

**Test.** `tests/client/test_what_readers_may_not_see.py`.
