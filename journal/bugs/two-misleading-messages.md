# Two misleading messages

**Found by** an independent tester of fixes, a model.

**How it showed.** If the governor's machine lacked a raised share, the others said that the raise would come into force, and it never did. After we were kicked from every shared room, `cairn verify --against` said that the peer was in none of them.

**Cause.** Each message named only one of its two possible reasons.

**Fix.** Both were reworded at 6670c69, and the manual says to give every machine the same shares.

**Test.** None, and the tester's scripts were not run again.
