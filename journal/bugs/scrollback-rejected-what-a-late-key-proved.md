# Scrollback rejected what a late key proved

**Found by** a tester, a model: `give_up_hides_messages_unmarked`. Its test then showed the same with no `give-up`.

**How it showed.** A message lay behind a marked gap, as its sender's key was missing. When the key was found, the mark went and the message never came.

**Cause.** The sender's join had been left out of our state for want of that key. Scrollback could find the key before the job that restores such events did. It then judged the message by a state without the join, and a rejection is final. After `cairn key give-up` that job had nothing to restore.

**Fix.** Before a page is judged, the left-out events that it cites get their places, as they already did for a pushed event. Giving up now keeps each event's ID and where it was left out, so that this works for those too (`GIVEN_UP`). That part needs level 7. Messages that were rejected already stay so.

A tester of the fix, a model, found two gaps in it (`give_up_ends_default_notary`). An event that a later state left out again no longer counted as part of our join, so the default notary was not asked for its key. And scrollback took up only the events that its page cited, and not those in it. Both are mended. The test also failed once in CI, before those repairs. The second explains that, and so would a search for the key that was under way when the operator gave up, whose result is now taken up too. Which it was is not known.

**A wrong guess.** I first excused the given-up event only in the test by the state before the message. The current state then soft-failed it.

**Test.** `test_a_sender_whose_join_was_left_out_is_heard_once_the_key_comes`.
