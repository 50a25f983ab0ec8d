# A second reading of 0.8.0

**The problem.** 33 known bugs, or what fixes had left of them, were said to be not Cairn's or only suspected. Each verdict came from the bug's own developer, and many tests had been changed or deleted. A model that wrote none of it tried to refute them.

**The test.** A proof counts if it covers every input that its sentence in the manual covers. A number that we chose may size a window that no server can close, as the pace at which a backup rereads itself does. It may not cause the outcome.

## Verdicts

27 stood, several with a corrected sentence. Every comparison with stock Synapse that they rest on was run again, and passed. Six fell, all but the first only in part:

| Bug | What the proof left out | A better design, not built |
|---|---|---|
| `bulk-redaction-skips-compacted` | One message on an empty disk | Keep whole IDs while the budget has room |
| `full-share-resets-synapse` | Two hours after a bridge, we stop looking for old extremities | Look again when a third server returns |
| `own-event-left-beside-a-gap` | An honest Cairn's "unknown or expired" is taken for a yes | Give the horizon's date in that answer. Never believing it would sign a reset after each long absence |
| `first-invite-follows-reply` | One server's invites go one at a time | Send them together, as siblings |
| `cut-hides-overtaken-message` | A doubted message goes after 30 days, whatever the space | Keep it until a cut, and have the governor weigh it |
| `upgrade-from-0-5-misjudges` | Other servers could say what a checkpoint covers | Walk their history, as for doubted messages |

One stated limit was really a loss, and is now `long-shortage-gives-errors`. Each of these has an expected failure, but for the upgrade's, which was only ever read.

**One new bug, fixed.** A peer says that our last event lies behind its gap. If a member spoke between that answer and the crossing, the new event was judged by its date. So a peer with a fast clock got it set aside, and our line forked. Now only the event that was asked about can be (`test_so_it_does_if_we_speak_between_the_answer_and_the_crossing`).
The cost is that such a send signs the specification's reset, as it already did with true clocks.

## Changed tests

One assertion had been weakened with no reason, and is restored: an expired message must have no content at all, and not merely no body. The first 42 deleted files of expected failures were run on the new code:

| Outcome | Files |
|---|---|
| Pass as they are | 19 |
| Pass once a name is mended, or a sync's later replies are read | 6 |
| Fail, as their verdicts say | 6 |
| Enter below the fix, or use deleted helpers. Each has a successor | 9 |
| Fail, and the successor has another input | 2 |

Of those two, one gives Synapse's token for a room that was never imported, which no real device can have synced. I first took that for a lost ban. The other has a stalled server that never pulls, and still waits for hours.

Of five that were deleted later, two pass and two enter below their fixes. The full disk's successor is easier: it allows a day's wait, and has a smaller surplus.

## Mended scripts

The reproduction for the rate of invites now allows one room's whole list at once: 100 invites, where it allowed 51. So it is less strict on the burst. It checks that the debt is charged in full, so the lasting rate is the same. [No server passes both](first-invites.md#cost) the original and the script that needs all 120 invitees at the reply.

Two trials of the upgrade take the new notice from `/context` for the old 404, and judge its signed answer as before. By reading, they are as strict.
