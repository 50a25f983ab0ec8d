# Comparing an import with Synapse

## The problem

0.6.0 predicted a move's losses by counting in Synapse, and never looked at the copy. Testers, who are models, lost uploads, passwords and account data while the cutover named no loss. Twice they had only followed its advice: that changed the count, and not the copy.

## The design

Each side sums up a subject's items as a count and a digest that ignores order. Synapse's queries for that are apart from the copy's, and have none of its bounds. A subject that differs is copied afresh and compared again. What still differs is a loss, which names the subject.

A running Synapse is compared a page of subjects at a time, in a snapshot whose queued changes are copied first. So a difference is never a matter of timing, and both a missing and a surplus row count. After that pass only subjects that changed are compared, and that is all that happens inside the fence.

At first a changed member's keys were all compared again. A tester, a model, showed that eight active members with 50,000 backed-up keys each then stretched the pause. Now devices, inboxes and backups are compared again only if the copy of a change passed something over.

## Options

| Option | Why it lost |
|---|---|
| Each part of the copy notes what it skips | It finds only the skips that someone thought of, and nothing that a trigger missed |
| Compare without a snapshot, and excuse queued subjects | A busy member would never be compared |
| One snapshot for the whole pass | It holds back PostgreSQL's vacuum for as long |
| List the items that differ | It needs paging on both sides. A member, a kind and two counts are enough to ask the member |
| Make any difference a blocker | One member could stop the move |
| Go on with a copy that 0.6.0 began | It lacks the new triggers, and a room's events cannot be copied twice. Synapse still serves, so starting again loses nothing |

## What is not compared

Messages, since the copy compacts them: a room notes by itself each event that it had to leave out. Tokens, receipts, reports, and the bytes of keys and files are copied and followed but not compared. Files are compared by size.

Comparing finds no loss of meaning, such as a name that Synapse reserved. Those were mended one by one, and are in `bugs/`.
