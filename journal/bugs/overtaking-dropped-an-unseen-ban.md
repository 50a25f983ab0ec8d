# The first fixes for gaps dropped a ban, and sent a hidden message

**Fixed** before any release. Three finds by a tester of those fixes, a model.

**How it showed.** A kick in a gap lifted our later ban on a true fork, and a liar could replay one to the same end. A cut also pushed a late message to a server that had joined after it, in a room with `joined` visibility.

**The cause and the fix.** Depth alone counted as following a value. A membership must now cite it or [win against it](../overtaken-extremities.md). The cut now picks an extremity that all the room's servers may see.

**Tests.** `test_a_deeper_kick_does_not_replace_a_ban_that_it_never_saw` and `test_that_extremity_is_one_that_every_server_may_see`.
