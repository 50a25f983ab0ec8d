# When a full inbox gives an event an error

## The problem

A sender repeats a transaction that got a 429, and never an event that got an error. A 429 that never ends holds up all that sender's rooms, so 0.7.0 gave errors in a room where the sender had denied a parent. Testers, both models, lost valid messages that way twice.

- A server answered a request for a state with a 429 for 40 s. That counted as a denial, and 120 of its next 300 messages got errors.
- One stuck event of 1 kB lay in a share of 11 MB. Two other servers filled the inbox for 40 s, and five messages got errors, though their parent would have been given.

Reading found a third. A server whose join we have not seen yet is a stranger, and got errors whenever other strangers had filled their share.

## What counts as a denial

| Option | Outcome |
|---|---|
| Answer `WAITING` after a passing fault | Not built. The same answer lets a room go on past a hole, so a server that always fails one request would have stopped the room |
| **A new answer, `FAILED`** | Built. The room goes on as after a refusal, and no event gets an error. 0.7.0 cannot read it, so it begins at level 8 |

A denial now needs the server's own no to an event or a state, with no passing fault of its own or ours, and no key that may yet come. Its next answer, or a page of ancestors, takes the denial back. A 401 for the whole state counted as a no too, and no longer does.

## When a shortage is final

| Option | Outcome |
|---|---|
| Only if the sender's dead events fill its whole share | Not built. Other shards borrow ahead of need, so that may never be reached |
| Half, or ten minutes of refusals while most of the shard's inbox is dead, or of a stranger | Built first, so that others could not hold up a server for 30 days. A second reader rejected it: the eleventh minute lost a valid event, by a bound of ours |
| **Only if they fill half** | Built, for a stranger's share too. No clock is left in the rule |

At half, only descendants of the denied parent get errors. The sender's other events in that room use half of its overdraft.

**Cost.** Whoever kept a share full then held up each server that sent an event which had to wait in it, for 30 days with one filling. [Waiting in memory](waiting-without-space.md) ended that for a server that gives what its events lack.

## Why a 429 holds up a server's other rooms

Take a server that sends events for one room, and fails every request for their parents, in a way that may pass. No server can judge them, and a disk holds only so many. For the next one, `/send` has two answers.

- A 200, with or without an error for that event. The sender never repeats it. Fetching it later needs the sender to serve it, which it may never do, so an acknowledged event can be lost.
- A failure of the whole request. The sender must repeat that transaction before it sends another, so its other rooms wait.

No answer refuses one event for now. So any server with a bounded disk either loses such events or holds up their sender, and a larger share only moves the point. Cairn holds up the sender, and still stores what that transaction has for other rooms.

**Tests.** `tests/federation/test_passing_faults_give_no_errors.py`.
