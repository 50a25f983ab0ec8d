# An upgrade, or going back, cut the history that a flood had excused

**Found by** a tester, a model. No release had it.

**How it showed.** A full 0.6.0 lost a tenth of its messages within 30 s of its first start with 0.7.0. A full 0.7.0 that went back before finalizing lost 5 to 8%. Nothing had been sent, and nothing warned.

**Cause.** A room's flood lies in the unused shares, so history may exceed its room by that much. 0.6.0 guesses a flood's size from its JSON, and 0.7.0 measured it at any level. Whichever excused less cut the difference. The record of history's room did not help, as the room itself was the same.

**Fix.** Until level 7 the governor weighs as 0.6.0 does: no measured floors or indexes, and no loan to the members' pool. The record notes that. At finalizing, history keeps the room that it then takes, up to the most that could have been excused, with the usual warning. A governor cuts only if it has heard of the log's level.

| Option, all reasoned | Verdict |
|---|---|
| Excuse the greater of guess and measurement | Going back still cuts |
| Excuse the lesser | The upgrade still cuts |
| Lower the unused shares by the difference | History grows into them, is excused again, and leaves uploads nothing |
| Raise `RECKONING` | Most full servers would keep room and warn, since their newest rows count there too |

**Cost.** Until finalizing, a flood that the guess misses costs other rooms what it did under 0.6.0. A server that is about to cut just as it is finalized keeps about 3% more, and warns.

**Tests.** `test_finalizing_cuts_nothing_that_a_guess_had_excused` in `tests/budget/test_consent.py`, and `test_until_level_7_rooms_weigh_what_the_last_release_guesses` in `tests/budget/test_measured_floors.py`. The second replaces a case which had demanded measuring at level 6.
