# A budget or a restore could cut more than it had said

**Found by** a reader of the code, a model. A test then reproduced it.

**How it showed.** A lower budget was judged harmless. A node was added before it was set, and the two together did not fit.

**Cause.** `cairn budget set` consented to whatever terms held when it committed. A restore judged by an estimate, and the governor then went by its own count.

**Fix.** The command sends a digest of the terms that it judged, and is refused if they have changed. A restore that warned of no loss records that history keeps all the room it needs.

**Options that lost.** A better estimate for the restore would be a fourth way of reckoning room.

**Test.** `test_a_budget_is_not_set_under_other_terms_than_were_judged`, and the restore's in the same file. The seeded test there now lowers budgets and moves the server too.
