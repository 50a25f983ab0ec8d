# Checks of the budget that had been loosened

T1 and T4, listed from the project's history by a reviewer, a model.

| Check | Now |
|---|---|
| The checker skipped its oldest messages under `--press` | It judges them always. A cut that leaves half of the room free fails |
| A refused upload was excused on the server's figure for its share | The checker must also have sent nine tenths of the least share that the manual allows for that budget |
| `saved` excuses a room that is cut below `--keep-newest` | Kept, as the old check was wrong: the governor must cut the oldest messages, whatever a command was told to keep. It applies only under `--press`, and only to messages that are of age and older than the ballast that is left |
| Three waits in `test_shares.py` went from 60 s to 120 s | 60 s again |
| `refusing == "nothing"` after a lowered budget became a wait | It is asserted again, 10 s after the server has come to rest. The old check counted its 10 s from the first dip under the budget, which is in mid-shrink: in one run the disk then went from 58 MB to 62 MB, and uploads were let in after 7.6 s and two more rounds. The governor approaches a large excess by halves, so that it [does not cut too much](lowered-budget-overcuts.md), and no time is promised |
| `abuse` counts the history that is kept only once no cut is owed | Kept. It can only lower the count |
| The test of a room's `--keep` waits for its messages to come of age | Kept. That is its set-up, and it asserts what it did |

`tests/faults/test_judge.py` doctors a record in each of the first two ways.
