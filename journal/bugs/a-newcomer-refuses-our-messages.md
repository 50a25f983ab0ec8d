# A Synapse that joined beside our message refuses our next ones

**Found by** an independent tester of federation, a model, on real processes.

**How it showed.** Our member joined a remote room and spoke. A Synapse joined beside that message. It lacked our second message for the 60 s that were watched, in 9 of 9 rooms, until our member sent a third. If our member had paged back first, or with Synapse in our place, it took under 2 s.

**Cause.** Synapse asks `/get_missing_events` for our first message. The list goes on to our own join, whose parent we never fetched. Synapse asks us for the state at that parent, and gets a 404. It then backs off from the join, and drops both messages each time that they are sent again.

**A fix that was not kept.** `_Walk.run` can leave out our join if we have no state at its parent, as it leaves out an event with a compacted parent. With that, the tester saw both messages arrive in 1.2 s. No test suite was run on it, and by reading it has two risks:

- A server that has been in the room all along may get our first message before our join. It has the join's parent, but names only its extremities, so we cannot tell. Without the join it would drop the message, and we would send a dummy event (`strands_own_tip`).
- A Synapse that takes the message without the join may get the join later, as a fork.

There was no time to test either before the release, and the bug is only a delay.

**The fix,** in 0.8.0, avoids both: asked for the state at a missing parent of an event that we hold, we fetch that parent first, for up to 10 s. It needs level 8, for one new call.

**Test.** `tests/federation/test_newcomer_takes_our_messages.py`. A scripted server asks Synapse's two questions, so it shows the 404 and not the back-off.
