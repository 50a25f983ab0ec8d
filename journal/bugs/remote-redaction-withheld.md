# A remote member's redaction of an expired message reached no device

**Found by** an independent tester of the core, a model: `redaction_between_cairns_withheld`. **Fixed, unless no server has the message.**

**How it showed.** Past our anchor horizon, a remote member redacted their own message. That got a 200, and an online device kept the text, if their server had compacted the message too, or could not be reached for 8 s.

**Cause.** Clients obey any redaction, so one is shown only if its sender has the right. Past the horizon only a copy of the message proves that, and it was asked for once, for 5 s.

**Fix.** The redaction is taken and withheld, and a task is scheduled to seek its target. A front asks again, at doubling intervals of up to an hour, until the sender's server answers or 30 days pass
(`federation/fetch/front/forgotten_senders.py`). If the copy proves the right, every device gets a stand-in. That also covers a redaction that we fetch, or that a third server relays.

**An option that lost.** 0.5.0 refused the transaction for a minute. That held up all else from the server, and lost the redaction after any longer outage.

**Cost.** A small row for each such redaction.

## When no server has the message

Take two runs, in which the same member redacts the same ID. In one they sent the message, and in the other someone else did. Once every copy and our anchor are gone, all that we can read is alike in both.
Clients obey any redaction that they are shown, so showing it in the first run erases another's message in the second. The same holds for our own members' messages that 0.4.0 compacted with no note of the sender. Each way out is worse:

| Option | Why it lost |
|---|---|
| Show it, or believe its server | Any server in the room could then erase anyone's old messages from every device |
| Keep 8 bytes for each remote message, as for [our own](own-message-past-the-horizon.md) | They could never be freed, and would be most of an anchor's 11 bytes, which expire only because the budget is short. At 20 million remote messages a day that is 100 GB a year on twelve nodes, and any remote member could grow it by talking |
| Keep fewer, or keep them for a time | Telling a message's server from its ID takes some bits for each message. So any bounded record has a horizon, and the anchors are that record |

**Tests.** `test_also_if_their_server_fails_to_give_it_at_first` and `test_but_not_if_no_server_has_it` in `tests/federation/test_past_the_horizon.py`, and `tests/rooms/test_message_with_no_known_sender.py`.

**Checked** by a second reader, a model. The proof holds.
