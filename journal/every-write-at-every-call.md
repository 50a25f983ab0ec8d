# Testing every write at every call

**The problem.** [The fence for late writes](late-writes-go-by-subject.md) was tested on eleven operations, with no route's own handler. A later step that names no value is unguarded, and nothing showed which those were.

**The test.** `tests/requests/` runs a real server, and one more front inside the test. For each route, and each call that it makes to a shard or the log:

- That front's link is held at the call, and the client hangs up. The opposite is written through the other front. The call then arrives ahead of its withdrawal, and the acknowledged value must stand. This runs with the request repeated first, with that and a new owner, and with neither.
- Every shard gets a new owner, or the member is suspended, while the client waits. The result must have the shape of an undisturbed one, or be a refusal that changed nothing.

A route that is in no table fails a test. The first runs found four bugs: in [uploads](bugs/a-late-upload-brought-back-a-deleted-file.md), [addresses](bugs/a-late-address-was-linked.md), [pushers](bugs/a-late-pusher-kept-anothers-push-key.md) and [the budget](bugs/a-late-change-of-budget-undid-a-newer.md).

| Option | Why it lost |
|---|---|
| A whole cluster in the test's process | It has no tasks, uploads or budget |
| Pausing real processes | It cannot choose the call |
| Comparing all rows, in place of a read for each route | A given-up request may rightly add rows |

**What it leaves out.** A handover is a new tenure in the same worker. Writes with nothing to read back are judged by their status. All rooms are local, apart from those of other servers' invites.

**Other servers, mail and sign-on** at first met only handovers. They now have the same notation and all three trials, with a scripted server, a mail server and a provider. That found no bug.
One guess at an opposite was wrong: a kick does not stand against a remote member's crossing change of name in a public room, on any server. The table uses a ban.
