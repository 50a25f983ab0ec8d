# Late writes are judged by what they write

**The problem.** A request that its client has given up must not undo a newer one. Four earlier fixes helped a withdrawal overtake its call, but only for a request's first command, and only against the same signed-in sender.
Testers, all models, [found five ways round that](bugs/late-steps-and-unnamed-senders.md).

**The rule now.** Every command, and every ordered operation, has a subject: by default its user or room. A worker remembers when each was last written, even to no effect, and by which connection.

1. If a subject was last written by another connection, the caller's front must answer a roll call first, which comes behind any withdrawal. The subject stays locked until the write ends. No sender is needed.
2. A later step that replaces a named value can be withdrawn too. Its front then reads the shard's clock, takes off the request's age, and sends it again with that moment. It runs unless the value was written since, and otherwise the request ends.

Every delay makes the request seem older. For the time before an owner's tenure, each command also stores its value's date for a few minutes. Only there are two machines' clocks compared.

At first all that time counted as written. A tester showed that a failover then left an upgrade's aliases behind, and dropped a new room's invites, though nothing newer had been written.

| Option | Why it lost |
|---|---|
| Name more senders, and bind a request only after a real write | It leaves second writes, and two moderators, uncovered |
| Drop every replacing step once the client has left | A request that has begun would no longer be finished: an upgrade would not move its aliases |
| Stamp every request with each owner's counter as last heard | A change of the wire for every call, and an idle front's stamps are old, so it would drop steps that nothing had overtaken |
| Ask the front about the request at each conflict | The question would have to follow relays and tunnels back. A withdrawal already travels that way |
| Find subjects from the rows that an operation writes | A write cannot be taken back, and a write to no effect has no rows |

Only the chosen one was built.

**Cost.** A round trip when a subject's writes change front. Writes to one user, or to one room's state, wait up to 3 s behind one whose front has fallen silent. Memberships, receipts and typing wait only for the same member's, and messages for nothing.
A command that replaces a value writes a short row, even if it is refused. Part 2 waits for level 7.

**What stays open.**

- A request whose hang-up has not reached any front looks new. No server can tell it from one that was sent just now.
- A later step with no named value is always made. These are steps that must follow, such as settling a token. A new step is unguarded until its value is named.

**Two ways to close the clocks' window,** neither built. The new owner could count only time that one machine saw pass. It would then miss the failover's length, and end given-up requests whose value was written in as many seconds before them.
Or it could allow for how far behind each worker's heartbeats were. That leaves out an owner that it never heard from. A third way [was built](bugs/a-slow-clock-let-a-late-step-through.md), and left only clocks that change. At level 8, steady clocks close that too.
