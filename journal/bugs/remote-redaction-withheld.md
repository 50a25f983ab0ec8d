# A remote member's redaction of an expired message reached no device

**Found by** an independent tester of the core, a model: `redaction_between_cairns_withheld`. **Fixed for a short outage, and otherwise open**, as `horizon-redactions`.

**How it showed.** Past our anchor horizon, a remote member redacted their own message. That got a 200, and an online device kept the text, if their server had compacted the message too, or could not be reached for 8 s.

**Cause.** Clients obey any redaction, so one is shown only if its sender has the right. Past the horizon only a copy of the message proves that, and it was asked for once, for 5 s.

**Fix.** If the sender's own server sent the redaction and gives no answer, and no other has a copy, the transaction gets a 429 (`federation/inbound/brief_refusals.py`). After a minute the redaction is taken and withheld as before, and the log says so at level `info`.

**Cost.** A server that can reach us while we cannot reach it has all that it sends held up for that minute. A shard does so once an hour, or again once the server has given a copy.

**What stays.** A longer outage, a redaction that we fetch or that a third server relays during one, and a message that no server has any more. For the last, each way out is worse:

| Option | Why it lost |
|---|---|
| Show it, or believe its server | Any server in the room could then erase anyone's old messages from every device |
| Keep 8 bytes for each remote message, as for [our own](own-message-past-the-horizon.md) | They could never be freed, and would be most of an anchor's 11 bytes, which expire only because the budget is short. At 20 million remote messages a day that is 100 GB a year on twelve nodes, and any remote member could grow it by talking |
| Keep fewer, or keep them for a time | Telling a message's server from its ID takes some bits for each message. So any bounded record has a horizon, and the anchors are that record |

**Tests.** `test_also_if_their_server_fails_to_give_it_at_first` in `tests/federation/test_past_the_horizon.py`, which was seen to fail without the fix. The expected failure is `tests/known_bugs/federation/test_remote_redaction_is_withheld.py`.
