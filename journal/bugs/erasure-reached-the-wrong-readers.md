# An erasure left a name for newcomers, and took messages from earlier readers

**Found by** a tester of moderation, a model.

| How it showed | Cause | Fix |
|---|---|---|
| Later members and servers got an erased name in a restricted room | Any join with an authoriser was kept whole | Only one whose proof a redaction would remove, as in room version 8 |
| Members who had read a message lost it on leaving | Only the present join counted | So does any earlier stay that began before the erasure and ended after the message |

**Options that lost.** Correcting the manual instead. Storing each member's first join would not help existing rooms, and would admit someone who left before the message.

**Cost.** A reader who has ever left, and meets an erased event, has up to 100 of their member events read. Older stays do not count, which errs towards privacy.

**Test.** `tests/moderation/test_reach_of_an_erasure.py`.
