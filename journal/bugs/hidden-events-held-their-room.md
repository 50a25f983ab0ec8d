# Events that Synapse hides held up their room

**Found by** redacting 110 messages from before a Synapse's join. The room's next message reached it after 114 s.

**Cause.** Synapse stores a redaction of an event that it lacks, and hides it as it does a rejected event. A [window](../owed-until-shown.md) polled until its last event was shown, and asked about rejection only after 10 s. So every eleven such events cost 10 s.

**Fix.** The poll asks whether the event is stored and hidden: at once for a redaction, and after about 2 s for any other event. The evidence is the same as before.

| One run each, on a busy machine | The next message's delay |
|---|---|
| Before, with no rate limit | 114 s |
| Now | 12 s |
| Now, with the stock `rc_federation` | 30 s |

**Cost.** One more question in each poll of a server that is over 2 s behind. Asking at every poll lost, since a busy Synapse limits questions. A hidden event still takes four questions.

**Test.** `test_no_event_waits_for_the_repeat_of_one_that_was_rejected`.
