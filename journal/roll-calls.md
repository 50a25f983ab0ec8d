# Asking whether we are still in a room

**The problem.** Three open bugs had one cause. A server sends a room's events only to servers with a member in its own copy. If it thinks that we are out, we never hear why. If we think so, we drop what would correct us.
Earlier fixes had the other side push the missing event. That cannot work with Synapse, and [leaked join rules](bugs/a-voided-join-was-never-told.md) between Cairns.

**The choice.** We ask. Any server answers `make_leave` for an outsider, with a 403 or with the member's current event among the auth events. So nothing new is disclosed, and Synapse needs no change.

| Question | Chosen | Options that lost, by reasoning |
|---|---|---|
| When to ask | At five signs, with retries for a day | A timer for every room costs idle servers requests, and is slow when it matters |
| Whose word counts | That of a server with a moderator who outranks the member, if nobody contradicts it | "Every peer refuses": in a room of two servers, the guest's could evict our admins |
| How a member goes out | By their own leave, dated just after the join | A mark on the room needs a check in every reader. A leave with today's date wins the resolution against a new invite |
| Whether the leave is sent | Yes, so that both sides agree even after a wrong verdict. Not if the room has invited the member, where it would read as a decline | Never sending it: a server that takes the join later would keep a member who is gone |
| How a member comes back | The room keeps taking events while a departure is contested, and resolves them | A new join by handshake: a lagging server could undo a kick, and our own ban would outrank that join |

## A 403 that proves nothing

The first version believed any 403 from a moderator's server. Reading it for ways to evict a true member found these. The first four have tests.

| The server | Guard |
|---|---|
| Shuts us out, or has a proxy that does | It must not also forbid a room that does not exist |
| Is still fetching the room's state, or has left | It must answer `make_join` as a resident |
| Has yet to get our join from a third | That third must answer, and not have the member |
| Was restored from before our join | It is sent the join. A Synapse must hold it, and a Cairn answers 429 while our events wait in its inbox |
| Has the kick on its way to us | The answer must stand for five seconds with no event arriving. A later kick is still taken |

## Cost

A first join costs one more request to each of up to three moderators' servers. So does each other sign, at most every two seconds in a room. A dead one is retried for a day.
If a kick and the messages before it are over five seconds late, while their server answers our questions, the member is out before them. We guessed that those messages were then lost, but a test showed that paging back gives them.
