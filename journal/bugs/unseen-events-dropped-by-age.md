# Acknowledged events that nobody had seen were dropped by age alone

**Found by** a developer, a model, as part of `missing-parent`. **Fixed while there is space.**

**How it showed.** A state event waited for a parent or a key. After 30 days it was dropped from an inbox that was nearly empty, so a server that came back later brought the parent in vain.

**Cause.** The lifetime is there to free the share, and applied whether or not the share was short.

**Fix.** An event from a room's own server stays until it is judged, unless the share is crowded (`Inbox._is_kept`). That is the rule for to-device messages too.
Those still go at 30 days that are shown already, that a redaction names, or whose room we have left.

**Cost.** A parent or key that never comes is asked for every six hours for good. A waiting ban or change of visibility keeps its descendants unseen for as long.

**Why the rest stays open.** Until the parent or the state comes, the event has no verdict. Judging it on our own state would make it an extremity, and we would then sign events on a state that no other server has.
Keeping it whatever the space would let one dead server fill the share for good.

**Test.** `test_what_nobody_has_seen_outlasts_its_lifetime_unless_space_is_short` in `tests/federation/test_stranded_messages.py`. It fails without the fix.
