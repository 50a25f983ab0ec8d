# A new room's charge to its maker's allowance could be forgotten

**Found by** a reviewer, a model, by reading. It came with [the allowances](one-member-fills-budget.md), and was never released.

**How it showed.** A member made a room with 500 state events, and the node restarted. The 150 kB that those events cost beside their content were never counted, and the member could write on.

**Cause.** That charge waited in the front's memory for the member's next request through the same front. Bytes were also forgotten when the call that reported them failed.

**Fix.** Such a charge is reported at once when it makes a lump of 16 kB, and still refuses only later requests. A report that fails is made again with the next.

**Cost.** One more call for a large `/createRoom`. A report whose reply is lost counts twice. A front can still forget less than a lump.

**Test.** The last two in `tests/budget/test_allowances.py`, both seen to fail without the fix.
