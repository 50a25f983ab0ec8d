# A cutover hid messages from matrix-js-sdk

**Found by** an independent tester, a model: `reports/cutover_hides_messages_from_js_sdk`.

**How it showed.** After each cutover, the SDK at its default options never showed about 30 messages.

**Cause.** The old cluster held each `/sync` for 1 to 4 s while sends went through. The next timeline was then `limited` and held the device's own message, and
the SDK drops all before that.

**Fix.** Syncs are passed on at once, like everything else. The tests' client is back on the SDK's default options.

**Cost.** In the [measurements](../cutover-holds-and-relays.md) that chose the delay, the longest send was 0.4 to 0.5 s longer without it.

**Test.** `tests/move/test_syncs_at_a_handover.py`.

## Any device that speaks while it is behind

The SDK holds its own message from the send's reply, and drops all before any event of a `limited` timeline that it holds. It does so with Synapse too. `services/sync/echoes.py` now keeps it from that.

| Option | Result |
|---|---|
| Start the timeline after the device's message (reasoned) | Leaves a stuck echo in clients with the other ordering, such as Element |
| End the reply before the message (run) | The SDK believes the gap. But with `timelineSupport` its message stays in the old timeline, and paging later raised "timeline already has a neighbouring timeline". And `timeout=0` must not stop early |
| Send the whole gap (run) | Right in every round. It would pass the filter's `limit`, but the SDK names none after its first sync, so the 10 was our own default |

So the gap is sent whole where no limit is named, up to 1,000 events. Otherwise a long-poll stops early, in that room alone, and a sync with `timeout=0` is followed by an empty `limited` timeline.
A device that has missed only its own messages needs none of this.

**A missed case,** found by a second reader, a model: with ten more events behind it, the device's message lay in the gap, and paging raised the same error. Such a gap is now sent whole too.

**State that ran ahead of its token.** In a run of the promises, a reader kept an old topic after a reply that stopped early. Such a reply had the state of its uncut timeline, while the next one sent the difference from where it stopped.
So a value that a resolution took away and gave back was never sent. A reply now stops early only if no state changes after the message.
A second reader, a model, confirmed the cause by resolving that room with Synapse's code after each event of the reader's stream. The old topic was current again only between two events made 4.5 s apart.
The reply that came just then stopped before both, and the next one stopped after both, so the topic was the same at its two ends.

**A wrong guess.** We first took the front's tail to have the device's message. It can be a few milliseconds behind the send's reply, and the SDK then failed as in the second row.
So a front asks the shard for its newest pushes before it gives a `limited` timeline that could grow. That costs a round trip for each such reply, which has not been measured under load.

## What no server can do

Where history is truly missing, or is more than a reply can hold, the timeline must be `limited`. The SDK put its message at the end of its old timeline when it sent it, before any reply of ours.
If it believes the gap and keeps old timelines, the message stays on the wrong side. If it does not believe the gap, it hides messages. No field of a sync moves an event that a client holds. We choose the first.

**Tests.** `tests/real_clients/test_speaking_while_behind.py` and `tests/client/test_own_message_after_a_gap.py`.

**Checked** by a second reader, a model. The proof holds for history that is missing. It does not for a gap of over 1,000 events or a filter with a `limit`: replies that are not `limited` could bring such a gap in order, at the price of delaying the newest messages. That was the bug `js-sdk-far-behind`.

## Over 1,000 events behind

Long-polls with no `limit` now bring such a gap in parts, oldest first. Each part is the stretch that a sync would have read at that position, with its own state, and the token holds the room there.

The old rule took any message of the user's that was over ten minutes old for the device's own. With parts, a phone would have been sent days of history because its owner had spoken from a laptop.
So each room now keeps where a user's devices last spoke. That costs one small read and write for each local send, and also ends the 1,000 events that such phones were sent. The read is not measured.
0.5.0 kept no such row, so [the upgrade](upgrade-from-0-5.md) takes each of a member's devices for the sender of what they had said.

Two cases stay, and the first reader's remedy is not open to either.

- **A named `limit`.** The specification has `limited` true whenever the filter's limit has cut the timeline short. So a part of that size would have to be marked as a gap, which is what the SDK mishandles.
- **`timeout=0`.** It must show every acknowledged write, so it ends at the newest event, and a reply's size is bounded. Past that size it is `limited`.

**Checked** by a second reader, a model. Both hold, the second only for a server that keeps Cairn's promise about `timeout=0`. The first had argued from the number of round trips, which is a cost and no proof.
A gap of 3,400 events was read through state changes, redactions, a cut, a kick and a failover. That showed one fault: each part had a stand-in for every redaction in the later parts, so the same stand-in came up to three times. A part now tells only of redactions up to its own end.

## The order stays wrong

A test with the SDK shows its own message ahead of the thirty that it had missed, with a `limit` of ten and also with none, when the gap is sent whole. So the `limit` is not the trigger, as we had supposed from reading.
With `pendingEventOrdering` set to `"detached"` the order is right. That is open as `own-message-misplaced-after-gap`. If no field of a sync moves an event that a client holds, as argued above, only the SDK can mend it.

**Verdict.** It is the SDK's. Cairn's reply has every event in the order of arrival, and the SDK shows a wrong order with Synapse too. `tests/client/test_synapse_syncs_alike.py` runs both, and the option that mends it.
