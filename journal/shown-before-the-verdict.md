# What is shown before its verdict, and what comes late

## The problem

0.5.0 began to [show a message whose parent nobody gives](bugs/acknowledged-messages-never-shown.md). An independent tester, a model, then found seven faults around that, of four kinds.

| Finds in `graph/` | Cause | The rule now, and its one place |
|---|---|---|
| `foreign_auth_event_is_shown`, `unknown_auth_event_skips_checks`, `message_after_waiting_ban_is_shown`, `rejected_redaction_stays` | One missing auth event switched off every check of them. Waiting events counted only if they shut out our readers. A redaction passed for a message | Only the check of the state at its parents is put off, and only where a rejection can undo everything: `rooms/intake/stranded.py` |
| `acl_keeps_rejected_message_shown` | Only the inbox's copy was ever judged, and the inbox drops copies for ACLs, space and age | The room notes what each shown message lacks, and judges its own copy: `rooms/write/unjudged.py` |
| `late_parent_is_lost_behind_cut` | A parent followed its child behind the cut, as if a checkpoint stood for everything there | It does so only if the child counted at the cut: `ingest.ceiling_of` |
| `bypassed_message_is_hidden` | A soft failure was lifted only for fetched events, and only when they moved | When a gap closes, its soft-failed ancestors are tested by the state before the room went on: `latecomers.pardon_ancestors` |

Gone with that: the table of fetched and soft-failed events, the inbox's bit for fetched events, the flag that carried both through the write path, and three places that pardoned.
The last two rules share one new fact, the event number from which a gap's child has counted (`Given.counts_from`).

## How it was checked

`tests/federation/test_timelines_end_as_the_whole_graph.py` sends rooms that Synapse's code has judged through the real inbox. It withholds events, goes past waiting ones, cuts, denies servers, drops shown messages and restarts.
After each step it checks the timeline. Its ACLs are a stand-in for `is_allowed`, and a real ACL event has its own test.

It refuted two of my versions:

| Version | Rooms that failed | Why |
|---|---|---|
| Pardon sent events too, by the state before the slot into which they move | 12 of 80, half of them through too strict a check | A slot only approximates when an event was overtaken. It is wrong behind a stranded message, and after a cut |
| Walk back from the closing gap, and stop at whatever came before it | 21 of 400, some through the check | A gap behind a refused event can close before anything descends from it. And an event that follows all that we knew was held to our older state |

The final version passed 398 of 400 rooms, in versions 6, 10, 11 and 12. The other two are the last case under Cost, which the check now excuses.
With scrollback, version 2 and senders who defy a ban added, it passed 800 of 800. It fails when any one of five rules is taken out.

## Options that lost

- **Show nothing before its verdict.** Acknowledged messages of a server that has died would never be seen.
- **Store waiting auth events as outliers,** to check a message by them. An outlier can no longer be rejected.
- **Hold the cut at a stranded message.** Any member could then stop a room's compaction for good.
- **Show a compacted message again when it gets its verdict.** It would come twice, and without a redaction that had come meanwhile. It stays compacted, and is covered by a checkpoint only once something descends from it.

## Cost

- A message whose auth event is itself lost now waits unseen, and so does every stranded redaction.
- Closing a gap reads the events in it once more. An inbox row has eight more bytes, and a stranded message a row for each thing that it lacks.
- We show some late events that Synapse soft-fails. A room that has been cut may show fewer of them than its twin. Their states are the same, since a pardon makes no extremity.
- While a gap is open, a stale extremity can still make the current state forbid a new event. That soft failure stood, as the specification has it, until [it was lifted](late-verdicts.md).

## What no server can do

Take an event whose parent P is known only by its hash, with no state given for it. There are two rooms that fit all that we hold: in one P is a message, and in the other P bans the sender.
The event is accepted in the first and rejected in the second, so any verdict is wrong in one of them. A message can be shown and withdrawn. A state event cannot, since clients and our own signed events build on it, and a redaction has erased its target.
A message that follows a waiting removal of our member cannot be taken back from that reader. An event without its key may be anybody's. So these must wait.

They cannot all wait for ever: a server can send such events without end, and we must answer before we know that the parent will never come. With a bounded disk, either old ones go or that server is refused for good.
`tests/federation/test_what_waits_unseen.py` asserts the marked gap, the release, the 30 days and the log.

## A second reading

A second reader, a model, checked the proof and the rules. The proof holds, with one caveat: a device that has a withdrawn message is told only by a `limited` sync, and a push cannot be recalled.
The rule that a stranded message gets its verdict did not hold in every case:

| Fault | Fix | Cost |
|---|---|---|
| An ACL dropped the waiting events between the missing parent and the shown message, or the last copies of its compacted ancestors | Those are judged, as they came before the ACL (`built_on.copy_to_judge`) | A server that is shut out can still get them accepted, if the current state allows them. Only the nearest 500 descendants are looked at |
| A cut forgot what a pinned message waited for, and went on serving it | Its needs stay as long as its body | None |
| A waiting auth event was rejected, and the message stayed because a parent was still missing | It is withdrawn without a state | None |
| A withdrawal was no news to any device | It makes the next sync `limited` | That sync |
| A cut that ended at a verdict's slot took that slot for the extremity, and failed. 2 of 200 new seeds showed it, once withdrawals were news | The slot notes its extremities | A row |

**A soft failure that stands because a cut took the link is not inherent.** With that excuse removed, 5 of 200 new seeds failed. The walk now goes through whatever body the cut has kept, and a message that is judged behind the cut keeps its parents' IDs until the next one.
Messages that were freed after their verdict, or that never come again, still break the line. A bounded disk must drop those links some time, but could keep them as long as the anchors. That would add to every compacted message at a gap, and was the bug `link-behind-cut` until it was [built](late-verdicts.md).

A message that cites another room's event gets no verdict, and is never shown. On a cluster its valid child was shown after 5 s, behind a marked gap.

`test_room_twin.py` permitted any pardon of an ancestor and required none. Its model now says which are allowed and which are owed, and the twins' event numbers are compared at every step, less one for each pardon. The twins must pardon the same events, unless a cut has passed the event or a descendant.
In 4 of 60 random rooms, the twin with cuts left an event after its cut soft-failed that the other pardoned: its walk from the descendant ended early, behind the cut. That bug has the name `link-behind-cut`.

With the narrower excuse, the seeded comparison passed 249 of 250 new rooms. In the other (version 12, seed 2106, no forks) a stale extremity soft-failed a message that was itself taken across a gap.
It is not tried again when its own parents come. That is the last case under Cost, in a form that the check does not excuse. Such a soft failure is the specification's, and is [now lifted](late-verdicts.md).
