# Overtaken extremities

**The problem.** While a gap is open, the extremity from before it looks like a fork. Resolution applies the newer power levels and join rules first, and so voids a ban by a moderator who was later demoted, or a join to a room that was later closed. Our next event then signs that for every server. With a fifth of the events withheld and every word true, 40 of 50 random rooms with no fork had a wrong state at some step.

**The choice.** Such an extremity counts in no state while a deeper event lacks a parent, if the room's state *continues* its own (`rooms/write/continuation.py`):

- No key is removed, and no changed value is in the old state's auth chain.
- Each changed value cites the old state's values, or events that have passed this same test.
- One that cites anything else, or replaces a value without citing it, must be deeper than that value and not dated over an hour before it, and the old state must allow it.

It stays in the head, and is decided afresh after each closing. None of about 1,600 random rooms in versions 1, 6, 10 and 12 now goes wrong at any step, with cuts and late events.

**What lost.**

| Option | Why |
|---|---|
| Delete the extremity, or go by depth alone | A false word would lift a ban |
| Require a proof for every event in the new auth chains | A trial of that left 2 rooms in 100 wrong. An unproven event now only fails to vouch for those that cite it |
| Let any open word stand for an extremity that counts | An event that lies about its depth could be all that carries that word's state. Only a staying extremity can stand for one that has counted |
| Always cite our own last event | In the bug's own case that is the reset. We cite it if it is dated after the gap's child, and so is a true fork, or if it changes nothing |

**A wrong guess.** The depth of a gap's child was first read from its body, so a cut would have changed what is overtaken. It is now kept with the word.

**The cost.** A true fork with no new state also stops counting until the gap closes or another server cites it. If that fork is our own earlier event, and citing it would reset the state, our next event does not descend from it. A proof reads the difference of two states once. The head gains two bytes, and up to 64 extremities.
