# The upgrade from 0.5.0 cut history

`known/k03_upgrade_cuts_oldest_messages`. 0.6.0's changelog admitted it, and a tester, a model, reproduced it.

**How it showed.** A full server lost 3 to 4% of its messages, with nothing sent.

**Cause.** 0.6.0 set more aside than 0.5.0, and the governor took the smaller room for growth.

**Fix.** History that was stored under unknown terms keeps the room that it needs, and the status warns. See [the room on record](../consent-to-less-room.md).

**Wrong guess.** That 0.5.0's log is known by having no shares on record. It has them. It lacks the nodes' declarations.

**Test.** `test_an_upgrade_from_a_release_that_reckoned_more_room_cuts_nothing` in `tests/budget/test_consent.py`. `test_a_release_that_reckons_otherwise_says_so` stops a later release from doing the same.
