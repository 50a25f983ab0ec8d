# A new room's local invites are part of its first state

## The problem

0.7.0 sent a new room's first 50 invites before the reply, and the rest at one a second. Three bugs came of that gap. A tester's bot, a model's, made a room with 120 invites, and 51 could join, where 0.6.0 let in all.
After a fault the reply could precede any invite (`first-invite-follows-reply`). And a kick or demotion of the creator dropped those that were left (`first-invites-can-be-dropped`).

## The choice

Only another server may delay an invite. This server's users are invited by the operation that gives the room its first state, under the room's lock, and a task finishes that after a crash as it does any large first state.
The rate limit takes the whole list at once: 50 must be available, and the rest are a debt. So the pacing, the charge at a leave and its refund are gone. So is the week after which owed invites were given up.

| Option | Why it lost |
|---|---|
| Keep the pace, and make an owed invite when its user joins | The user is told nothing for up to 450 s, and a kick of the creator still drops it. Reasoned |
| Reply once the rate has paid | 500 invites would hold the request for 450 s. Reasoned |
| Refuse more than 50 | The manual allows 500 |
| Put remote invites in unsigned, and deliver them afterwards | The specification requires the request first, and the room would list users whose servers refuse. Reasoned |

## Cost

- A member whose limit is rested can make 500 invites at once on each front, where 0.7.0 allowed 50. The lasting rate is the same, as their next invite waits 450 s.
- A reproduction of 0.6.0's, `invite_and_join_limits_have_gaps`, allows 51 invites at the reply to a list of 100, so no server that has all 120 of the other script's at its reply can pass it. A mended copy allows the one debt, and checks that it is charged in full.
- A suspension no longer stops local invites in the middle of a request. It stops those for other servers.

## Remote invites: the reply follows progress

They went to each server one at a time, and the reply came after 50 s at the latest, or at once after a 429. So 300 invites at 0.2 s each outlasted it.
Now four go to a server at once, and four more once the task has begun. The reply waits while any server signs or refuses one, and through faults of our own for as long as the client does. It comes early only after 50 s in which all that are left were put off or unanswered.
If a refusal of our own, such as a 429, lasts that long, the client gets a 409 with the room's ID. A 429 or a 5xx would make it create a second room.

| Invites | Each takes | Reply, with all in the room |
|---|---|---|
| 301 to a Cairn | 0.2 s | 17.7 s |
| 25 to a Cairn | 15 s | 60.6 s |
| 61 to a Synapse | 0.2 s | 6.4 s |

Each was one run on shared cores. Afterwards an invitee joined, and both servers had the same state.

Sending all at once lost, as a request's 30 s include its wait for one of a server's 16 places. Counting any ended invite as progress lost too: 500 for a mute server would hold the reply for half an hour. Both were reasoned.

**Cost.** A server that paces us holds the reply for as long as it takes: about 100 s for 40 at Synapse's default rate. A proxy may give up first. The room and its invites are still made, and a client that repeats the request has two rooms.

## What no server can do better

**The reply can precede a remote invite that is put off.** The invite may enter the room only once the invitee's server has signed it, and that server may put it off for as long as it likes. So a reply either has no bound, or can come first. A client that gets no reply makes a second room.

**A remote invite ends with its sender's power.** Once the creator is removed or demoted, the room's rules refuse their invite, and a resolution applies the moderator's event first. Holding the moderator back would let any slow server protect a spammer.
After the creator's own leave, every server must soft-fail the invite, as it fails against the current state. So the leave either waits with no bound for a server that takes nothing, or ends the invite. Cairn waits for as long as invites are getting through.

## Tests

`tests/actions/test_first_invites_precede_the_reply.py`, `test_interrupted_requests.py` and `test_waiting_for_first_invites.py`.
