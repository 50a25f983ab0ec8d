# A repeated join got a 409

**Open. Found by** the promise checker, seed 7341 with `--hosts`, on overloaded cores. A join through another server had been repeated for 120 s while ledgers and owners were killed. The record has no leave for that room.

**Likely cause,** by reading. `Driver.serve` answers 409 whenever a join's wish was closed without being granted. Equal wishes share one number, so an earlier try that gives up on another front also closes the retry's wish. So does its expiry.

**Why it is not simply retried.** An empty row is deleted, so the driver cannot tell these from a real leave, which a retry must not undo.
