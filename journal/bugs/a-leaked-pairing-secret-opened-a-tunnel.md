# A leaked pairing secret still opened a tunnel

**Found by** an independent tester of fixes, a model. A developer, a model, added the case of a move that is under way.

**How it showed.** After [`cairn key replace-secrets`](replacing-the-secrets-left-gaps.md), the old pairing secret still opened the move port of a cluster that a server had moved to, and of one whose move was aborted.
Requests through it can claim any address. During a move it also reads all data.

**Cause.** Those ports trust only the pairing secret, which the standby keeps in a file and the old cluster in its log. The command changes neither.

**Fix.** A replaced authority says so in its own file. A cluster that has one opens no port for arrivals. A move notes the authority under which it began, and under another it is aborted, and opens no port.

**Options that lost.** Deleting `pairing.secret`: copying `secrets/` to the other machines does not delete theirs. Renewing it: it locks the signing key in the log. A separate file as the mark: a machine could get the authority without it.

**Cost.** After the command the other cluster cannot forward requests, so DNS must be right first. `cairn move start` to the same standby trusts its secret again.

**Test.** `tests/move/test_move_after_replaced_secrets.py`, seen to fail in all three ways without the fix.
