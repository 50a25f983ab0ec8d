# Overtaken extremities

**The problem.** While a gap is open, the extremity from before it looks like a fork. Resolution applies the newer power levels and join rules first, and so voids a ban by a moderator who was later demoted, or a join to a room that was later closed. Our next event then signs that for every server. With a fifth of the events withheld and every word true, 40 of 50 random rooms with no fork had a wrong state at some step.

**The choice.** Such an extremity counts in no state while a deeper event lacks a parent, if the room's state *continues* its own (`rooms/write/continuation.py`):

- No key is removed, and no changed value is in the old state's auth chain.
- Each changed value cites the old state's values, or events that have passed this same test.
- One that cites anything else must be deeper than the extremity, and the old state must allow it.
- One that replaces a value without citing it must win a resolution against it, and [so must what follows it](bugs/a-true-fork-was-taken-for-overtaken.md). Otherwise a server that could set it [must confirm](prove-or-ask.md) that it followed.

It stays in the head, and is decided afresh after each closing and each merge. The test's random rooms, in versions 1, 6, 10 and 12 with cuts and late events, are now right at every step.

**What no server can tell.** A gap may hide an event that replaces a later-dated value, or a membership that it does not cite. The same events and the same word also come from a true fork that loses its resolution. So the extremity then counts, as before. Up to 0.7.0 it was set aside on several guesses. [Cairn now asks instead](prove-or-ask.md).

**What lost.**

| Option | Why |
|---|---|
| Delete the extremity, or go by depth alone | A false word would lift a ban |
| Require a proof for every event in the new auth chains | A trial of that left 2 rooms in 100 wrong. An unproven event now only fails to vouch for those that cite it |
| Let any open word stand for an extremity that counts | An event that lies about its depth could be all that carries that word's state. Only a staying extremity can stand for one that has counted |
| Always cite our own last event | In the bug's own case that is the reset. We cite it if it is dated after the gap's child, and so is a true fork, or if it changes nothing |

**Wrong guesses.** The first rule let any deeper event replace a value that was under an hour newer. No room of about 1,600 went wrong, but none had a fork. A tester, a model, soon showed a kick on a true fork lifting a later ban, and a liar replaying one. The depth of a gap's child was first read from its body, so a cut would have changed what is overtaken. It is now kept with the word.

**The cost.** A true fork with no new state also stops counting until the gap closes or another server cites it. If that fork is our own earlier event, and citing it would reset the state, our next event does not descend from it. A proof reads the difference of two states once. The head gains two bytes, and up to 64 extremities.
