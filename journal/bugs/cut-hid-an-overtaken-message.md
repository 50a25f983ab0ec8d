# A cut hid a message that later ones had overtaken

**Found by** a tester, a model: `k33_cut_hides_overtaken_message`.

**How it showed.** A message came after 15 later ones of its server were past the anchor horizon. It was refused as expired, and an uncut twin showed it.

**Cause.** All that outlasted the horizon was each server's greatest depth and date.

**Fix.** A cut also keeps three bytes of hash for each of a server's last 449 to 512 messages, and the newest date of those that have left that list (`rooms/gaps/lately_heard.py`). A message that is dated later and is not listed was never here. Redactions that expire while they wait for their targets are listed in the same way, so that no such target is shown whole. It needs level 7, and takes up to 1.7 kB for each server and room.

**What lost.** Keeping each server's oldest date would pass the script, and help no message from the middle. Showing whatever a sender's own server pushes would repeat old messages and undo their redactions.

**What was left, and why.** A message behind more than that was still refused. Take n messages on one parent, of which any subset has been here. To show exactly the others, a room must tell all 2^n subsets apart, which takes n bits for an n that the sender chooses. So a bounded disk must repeat some or hide some.

A second reader found that a hash also matched across two neighbours, which is mended. A new message still meets a listed hash about once in 33,000. Making the list a share of the budget would gain little, as anchors expire only where the budget is already short.

I looked at that again, and built nothing. Hashes that are found by a message's date take four bytes in the engine, and so about 16 on disk, where a whole anchor takes about 20. Such a list would only be a second kind of anchor. And anchors go only for the budget: when no message is left to cut, or when they take a tenth of it. So I think that what is left is the limit above.

**Tests.** `tests/federation/test_overtaken_message_behind_a_cut.py`, which was the expected failure, and `test_an_overtaken_message_is_shown_if_it_was_never_here`.

**A second reader,** a model, found that this proves the need for some bound, and not for this one. Blocks of hashes by room, server and date, within a share, would reach about six times as far as anchors. That is not built.

## From level 8: other servers hold the missing fact

The proof bounds only our own disk. Each message that was here is an ancestor of a checkpoint, so a walk back from the checkpoints through other servers' history says whether a doubtful one was (`rooms/gaps/doubts.py`). That needs nothing of the cut, so it also clears messages that are dated before a cut by 0.4.0.

A cut lists the two ways in which our history differs from that walk, at eight bytes each (`loose_ends.py`): shown messages behind no extremity, and parents that a child came without.

| Option | Why it lost |
|---|---|
| Let the message wait in the inbox | Its descendants would wait too, for a walk that can take hours, and scrollback does not pass through the inbox. It gets its anchor at once instead, and its body when it is cleared |
| Stop at any parent that the room still lacks | A late child can open a gap to a parent that was here and has expired. All its ancestors would then be new |
| Count that parent's children | A soft-failed child is no ancestor, so the count is one short |
| List a child and the parent that it came without, or ask only whether it waits | A gap can close, expire and open again, and a child can come again without its parent. Random graphs showed a message twice in 8 of 400 rooms. The list now has the child's event number too |
| Stop at the message's depth | One false depth would hide a redaction above it. The date must agree |

**Cost.** A cut of a federated room follows each dropped event's parents once more. A doubt costs a request for each hundred events between it and the horizon, and one walk at a time serves all of a room's doubts. Its body counts as history until then. A cleared message raises no push, and its sender has had an error.

**What no server can do.** If no server gives that history, the proof above holds, and the message stays hidden.

## Cuts before level 8

They listed no loose ends. At first the walk cleared such a message too, and it was shown a second time, which 0.7.0 never did. A tester, a model, reproduced that with the fetched parent of a soft-failed event.

No server can both show the new ones and hide those. Take two rooms that each showed one of two messages behind no extremity, with the same depth and date. Once the anchors and hashes have gone, both have the same disk, and other servers have the same history. Repeating brings back text that a `--keep` removed, so Cairn hides both, as 0.7.0 did. Each server's reach is noted as it was before the room's first cut at level 8, and only a message beyond that is asked about.

Cuts by 0.4.0 or earlier kept no reach. Hiding all that is dated before them lost every missed message of that time, and those releases neither overtook, stranded nor pardoned. So such a message is still asked about, and the rare loose end among them can be shown again.

**Tests.** `tests/federation/test_doubted_messages.py`.

## How long a doubted body stays

At first it went after 30 days, even from an empty disk, which a second reader called a loss by a bound of ours. Keeping it until a cut passes it is not safe alone: the governor does not weigh these bodies, so with no other history it would never free them. Next they followed the inbox's rule, and went after 30 days if they outgrew their shard's part of that share, or if we had left the room. That was still a bound of ours. They also counted as the room's floor, so a flood of them could freeze it.

Now they have no lifetime. The pass that prices a room's rows gives their cost, which is spread over their event numbers and added to the room's messages (`compaction/doubted_sizes.py`). So a cut for space takes them when it would take any message that came with them, and what it frees pays for the cut's pins.

| Option | Why it lost |
|---|---|
| Store the body with the messages, under a flag | Every reader of a body would have to know that flag, and one that did not would show it |
| Add their cost to the room's sum, with no place | The governor would think it spread evenly. To free half of a flood at the oldest end, it would cut half of the later messages |

**Cost.** That pass looks up one anchor for each body. **Tests.** `tests/budget/test_doubted_bodies_are_weighed.py`.

On a running server with a budget of 25 MB, a peer that served no history sent 600 such messages of 40 kB, with a restart among them. The newest 100 to 130 stayed at any time, the disk stayed under 15 MB, and the room was never frozen.
