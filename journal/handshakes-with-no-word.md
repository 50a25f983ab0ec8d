# Handshakes whose outcome changes with no word

[The machine](one-row-for-handshakes.md) left five known issues, and did not take over a join that 0.5.0 had left unanswered. Most share a cause: it trusted a verdict, or waited for one.
The tests are `test_silent_changes.py` and `test_joins_beside_handshakes.py` in `tests/membership/`, against a running Cairn and Synapse, and one in `tests/federation/test_unfinished_joins.py`. Each fix's test failed before it.

## The fixes

| Problem | Fix | Options that lost |
|---|---|---|
| An unsettled decline barred a join of a room that was here. So did an unsettled join, and a decline that our copy lacked | The join is made here if a resolution must apply it after the decline, and it needs no invite that the decline uses up. `precedence.py` decides. The decline is then not sent again | Putting the decline into our copy: its parents are from before our join, and only the absent server has the state at them. Always joining: the decline could then undo an acknowledged join. Both reasoned |
| A repeat was refused, and the first request was taken later | Every repeated join or knock is watched until it is seen to stand, or the member has joined. A template for a leave cites the member's current event, so asking changes nothing. A refused invite's withdrawal is sent again at each retry | A leave that cites the refused join: servers refuse a leave whose parent they lack. Reasoned |
| A ban, or another moderator's kick, left our invite shown on a Synapse | The ended invite is a stray of the invitee's row, and its remedy is a withdrawal. A Cairn shows the ban, whichever comes first | Waiting for the ban's delivery: with a Synapse, which ignores the ban, the test took 30 s. Signing it in the ban's step: the row's one signed event may be an open second invite |
| A Synapse told nobody that it had refused our member's knock | The knock is a doubt, about which the room's server is asked. So is one that waits when our last member leaves, or at the upgrade | |
| An erased member's join was delivered with their name | A row is read without what has been erased. The redacted event has the same ID and signature, so it settles the row | Sending nothing more: a held first request would then still be new to the room, name and all |
| A join by invitation that passed the allowance stayed listed for a day | A 403 is final, so the join is taken back at once | Keeping the invitation for retries that the client has been told will not come. No request gives a room's size before the join |
| 0.5.0's unanswered joins | It kept for an hour that a member had begun to join a room, but neither the event nor the server. The row watches for any event of the member's that we do not know. It asks the inviter's server, the one in the room's ID and those last known. With none, it asks the first that sends an event of that room | Using only the join lock, which has the event's ID: 0.5.0 deleted it when the request failed |

A real 0.5.0 was left with five such joins at a Synapse, and then stopped or killed: public, of version 12, by invitation, never taken, and delivered after the upgrade. Both servers agreed on all five afterwards. That trial needs the old release, so the suite has it only in process.
Of a join that had failed over an hour before it stopped, or a knock over two minutes before, 0.5.0 kept nothing.

## Wrong guesses

- We first watched only refused events. Synapse answers 200 to a join or knock that it soft-fails, and accepts a later copy once the room allows it. The test against Synapse showed that, and the search now has it.
- The search then found that a member's leave had to end the doubt about their knock. Otherwise the revived knock passed for one that they still wanted.
- It also found that a repeated withdrawal could hide a new invite that was being signed. None is sent meanwhile.

## Cost

- A waiting knock, a watched event or a refused invite costs a request every half hour for up to 30 days, and about ten more at first. A watched event costs that for each server that the member named. All count towards the member's 1 MiB.
- A join that passes the allowance uses up its invitation.
- A join beside an unsettled handshake forks the room until the other server returns.
- With revivals the search had 170,000 to 290,000 states, and took up to a minute. So the suite searches them with two signatures a wish, and all else with four.

## The source is still larger than in 0.5.0

The aim was to be smaller. Counting every line of the files that the change to the machine touched, less the migrations and the shared task queue, 0.5.0 had 2,575. The machine made that 3,079, and these fixes about 3,360.

We looked for mechanisms that the machine makes needless, and found only one expiry job. The rest answer other questions than what became of a signed event:

| Mechanism | Lines, about | Without it |
|---|---|---|
| Joins under way | 85 | Two members' joins store one room at once, and events that come before the room are dropped |
| Expected and overdue invites | 145 | Another server's invite is shown before the room has judged it, or is lost when our last member leaves |
| Withdrawals, both ways | 170 | Ended invites and knocks stay shown |
| Waiting for a resident to catch up | 65 | A quick rejoin drops our last events |

Deleting all four would leave about 2,900 lines, and bring those bugs back. This is by reading and counting: none was tried.

## What no server can do better

**A join waits for a decline that could void it.** The decline is signed and may be in the room. If a resolution would apply it after the join, or after the invite on which the join rests, every server will have the member out.
While no other server answers, that world looks the same as one in which the decline was lost. A 200 would be false in the first, and a 403 in the second. What is left is a retryable error.
The order is by cited power levels and then date, or in version 1 by depth, so a decline that follows changes which we lack may come last. Version 1 checks the join against the decline itself, so no invite helps there.

**A Synapse's user keeps a refused knock, or a third server's invite.** Outside a room, Synapse ignores every event but a leave that cites a current invite and has that invite's sender. We cannot sign for a third server's user, and a knock is no invite.
Inviting the user only to withdraw it would end the knock, but would first tell them that they had been let in.

**Two late copies hide a new invite.** A refused invite that may be shown has to be withdrawn, and neither request can be called back. Synapse shows whichever invite came last, and no request tells us which that is.

**Half an hour, and 30 days.** A change that is not announced can only be asked for. Any interval leaves a delay, and without an end the rows have no bound.

**A request that left before an erasure** cannot be called back. If it arrives before its redacted repeat, that server has the name, as it has every earlier event.

## Checked by a second reader, a model

The five proofs above hold. The first is a little wider than it need be: a join also waits where the decline's unknown auth events might have ranked lower, but no server can know that they do.

A sixth did not hold. It said that a Synapse's ban must leave our member's invite shown, since a 403 to a template may also mean an ACL or an invite that is not stored yet, and ending the invite would lose it for good.
But we hold the invite, and need not end it. `silent_ends.py` hides it while the answer is 403, and shows it again if a template cites it. Meanwhile the member could not have used it at that server.

| Left open | Fix | Options that lost |
|---|---|---|
| That ban, and knocks that were imported from a Synapse | One round every half hour over the unanswered invites and knocks. It stores no schedule, so it does not matter how they came | A doubt for each invite: strangers could then make rows, and each way of arriving needs its own hook. Reasoned |
| Invites that a ban ended before the upgrade | Migration 58 follows each outside user's bans and unbans back to the invite | |
| A join by invitation whose answer passes the scratch space stayed listed for a day | It is taken back at once. The status is still 429, as a larger budget helps | Doing so for a budget that is only full: that passes, and the invitation would be lost for nothing |
| One join waited 79 s in a fault trial | A join lapses once it has missed a renewal and the cluster no longer lists its front. After a kill of the front, the client's retry took 20.2 s before and 5.3 s after, in one run each | A shorter life for every lock: a shard's failover would then displace living joins. Reasoned |

The cause of the 79 s is inferred from the trial's record, which has no word of the lock. Such a join takes 8.3 s, for a dead server's keys. Nodes died 2, 27 and 53 s after it began.
If each was the join's front, the locks lapsed at 20, 45 and 70 s, and the fourth try ended at 78.3 s. The record has 78.8.

A round reads every local membership once, and costs a request for each waiting invite, or up to three for a knock. It also runs when a front takes charge of a shard. It asks one server at a time, so many mute servers lengthen it.
An invite that returns has lost its preview, as no redaction would reach a hidden copy. The migration reads every room's members once.

Random runs on three nodes, with a kill, a pause, more kills, and late and unanswered requests, ended in agreement with a Synapse and with a Cairn.
A run with a Synapse's bans and a round every half second then showed a fault of the new code. A knock got a 200 and was not shown, if an older invite had been hidden during its handshake.
A ban that was delivered late did the same. Both are fixed, in `record_remote`.
Another run killed a front before its knock was signed. The wish stayed open for a day, and meanwhile nothing was asked about that member. It no longer holds up a round, and lapses after half an hour.
