# One row for each member's handshakes

## The problem

Joins, knocks, declines and invites across servers each sign an event and send it in one request. When that request timed out, 0.5.0 gave the event up, and timers guessed when it could no longer arrive.
Each guess had a counter-example: six known issues, with 18 expected failures. Four tables, three errands and 24 named durations had been added one bug at a time.

## The choice

No wait proves a request dead. But a copy of an event that the other server has already changes nothing. So the event is repeated until that server takes or refuses it, and nothing else is signed for that member meanwhile.
[Handshakes](../docs/developers/handshakes.md) describes the machine.

| Option | Why it lost |
|---|---|
| Longer timers, or dates that make the later event win | A leave voids a sibling join by invitation in either order, and version 1 ignores dates. Reasoned, and seen in 0.5.0 |
| Storing the room from a repeated `send_join` | The answer is the state at the old join, and Synapse gives it even after a kick. We would be joined here and kicked there. So a repeat is only a receipt, and a new join follows. Reasoned from Synapse's source |
| Only the first server may settle an event | A server that never answers would bar the room for 30 days. So while a client waits, any server that gives a template may judge the event. Reasoned |
| An errand for each row | Errands that rest for 30 days would fill a front's 10,000 places. The shard keeps the schedule, and offers one errand for each try. Reasoned |
| Delivering an invite that has been forbidden to a server in the room | It cannot be withdrawn there, and may never have arrived. It is sent only ahead of a new invite. Reasoned |
| Repeating the leave before every quick rejoin | `_lacks_our_departure` tells from the member's old join that the answer lacks our last events. So the leave is repeated only where the join would fail, after 10 s. Reasoned |

## What the search found

The first version of the machine had three faults. The search showed each within seconds.

- A local leave or join was made beside a stray that our copy of the room lacked.
- A dismissed invite was listed as newer than the join that had replaced it.
- A leave got a 200 and was forgotten, if another member's join brought the room here while it waited.

At first it assumed that a refused event stays refused ([no longer](handshakes-with-no-word.md)). It assumes that no moderator acts during a member's handshake. It allows one fork: a member who is joined here may act beside an earlier join of their own that the room has taken.
Two guesses are left outside it. A second server's refusal, or its 500, counts as the verdict while a client waits. And a row is dropped after 30 days.

## What random runs found

Twenty-four members joined, left, invited and kicked at random for 25 s, between a cluster of three nodes and a Synapse or a second Cairn. A quarter of our handshake requests were held back and delivered late,
another quarter lost their answers, and one node was killed. Six seeds were run against each peer, with about 300 requests each. Our own members' handshakes always ended in agreement. Our invites showed five faults that the search's model lacks:

- An open invite arrived after its user had joined by an earlier one and left. The room stored it, it lost the resolution, and it stayed shown. It is now withdrawn.
- A withdrawal overtook the kick that had put its server out of the room, which the logs suggest and a test then reproduced in part. It now waits for our outbound events.
- A user declined an invite that we could not finish just then, and we finished it later. It is now dropped.
- A late copy of a withdrawal reached a Cairn whose user had since joined. `removals.py` took it for a kick with lost parents, and made the user leave. A withdrawal now cites no join, so no room accepts it, and that code passes it over.
- A Cairn remembered only three past invites, so a late copy of an older one showed again. It now remembers 16.

One more disagreement was the first limit below.

A second tester, a model, ran eight more seeds against each peer, with about 6,000 requests in all. They added knocks, bans, restricted rooms, up to three members a room, lost transactions, faults in both directions between two Cairns, and a kill in every other run.
After healing, every member could be invited and could join. Nine members were seen differently by the two servers:

| Case | Outcome |
|---|---|
| A join's repeat was refused during a ban, and its first request was taken after the unban | The search assumes that this cannot happen. A Cairn now refuses a join or knock that a kick or ban has overtaken. The rest is [now watched](handshakes-with-no-word.md) |
| A ban left an invite shown, three times, and a Synapse told nobody that it had refused a knock | [Mended since](handshakes-with-no-word.md), where we can |
| An open invite was dropped with no withdrawal. The logs suggest a late `make_leave`, and a test reproduced that | It is now withdrawn |
| A Synapse ended a knock and told nobody | As for a decline that is never sent |
| Twice, a forked room of version 1 held an older membership than its timeline ended with | Put down to that version's resolution, from the timelines alone |

Held requests showed [three more faults](bugs/held-join-blocks-others.md).

## Numbers

| | 0.5.0 | Now |
|---|---|---|
| Tables for signed events and their remedies | 4 | 1 |
| Named durations | 24 | 12 |
| Lines of source, in every file that the change touches, less the migration | 2,637 | 3,032 |

The second tester's fixes added about 100 lines more, and no duration. So the source did not shrink, which was an aim. The machine names each observation and effect, and it finishes joins, knocks and invites that 0.5.0 gave up.
Three tables stay, as they have other jobs: the room's join lock, invites that we have signed for a room that we are in, and the account's record of a join under way.

## Cost

- A join whose answer is lost leaves a second join event, and one by invitation that cannot be stored leaves up to eight.
- An invite that is retried after a lost answer, or after a failover, leaves a second invite event.
- A request that got a 502 may take effect up to 30 days later. A kick cancels an invite, and a leave cancels a join or a knock. No client shows a join without an invitation, so after a day that one is taken back.
- While no server of the room settles a member's decline, that member cannot join, unless the room is here and the join outranks the decline.
- A handshake commits its wish before it asks for a template, which is one more commit.

## What no server can do better

A second reader, a model, checked these proofs, and they hold as they now stand. The first also claimed a forbidden invite that hides an earlier one. That was not inherent: its withdrawal now waits until the earlier invite ends.

**A forbidden invite stays on a server that is in the room.** The invitee's server shows an invite when it signs it, which is before the room can have it. Suppose that the inviter is banned in between. The room must then refuse the invite.
The only message that ends an invite is a leave event. A server in the room adds any such event to the room's graph, and judges it by the room's rules. The banned inviter's leave is refused there, and nobody else has asked for a kick.
So no event that we may sign ends that invite. A server outside the room judges nothing, and gets a withdrawal.
If a moderator's kick was the cause, a second kick would end the invite. But it is a real kick that nobody asked for, and it would void a join that the user has made meanwhile on their own server.

**The same invite, before a decline arrives.** The room's server finds that the invite equals the current state, makes no event and sends nothing. What reaches us is the same, byte for byte, as if nobody had invited again.
So we must act alike in both cases, and in the usual one the decline has to be delivered. In version 1 a different invite can end likewise: the leave was signed before it, and that version orders siblings by their hashes.

**A third server's withdrawal.** Outside the room we have no power levels that we can check, since `/state` is served only to the room's servers. A moderator's ban and a stranger's are both well signed and cite the invite.
Believing either lets any server cancel any invite that it has heard of. Only the inviter's server is known to have been in the room, so it is asked until it answers. Synapse believes only the inviter, and asks nobody.

**A decline that is never sent again.** Nothing reaches us, so it cannot be told from an invite that is unanswered.

**Sixteen past invites.** Outside the room only its ID marks an invite as old, since its date and depth are the sender's word. Keeping every ID has no bound.

**Thirty days.** A dead server looks like an absent one, so without an end the rows have no bound.

[Further limits](handshakes-with-no-word.md#what-no-server-can-do-better) were proved later.
