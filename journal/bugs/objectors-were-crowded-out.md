# Accomplices could take every place for objectors

**Found by** a second reader of [an earlier fix](objection-was-forgotten.md), a model, by reading.

**How it showed.** With no notary, sixteen servers object to an event in a dead server's name. An honest objection after those was not stored. The sixteen can back the forgery once the honest server has gone.

**Cause.** The list was cut at sixteen, and what did not fit was forgotten.

**Fix.** An objection that finds no place is stored as the owner's own. No key in that name is then taken for the room unless its owner backs the event. The row's form is unchanged, and 0.6.0 reads it in the same way.

**Cost.** Seventeen objectors keep a true key out of that room for good, even if all change their minds. Sixteen could already do so by not changing them. Objections that were forgotten cannot be recovered.

**Option that lost.** A longer list: accomplices cost a forger only names, so the row would have no bound.

**Test.** `test_an_objection_that_finds_no_place_counts_as_the_owners` in `tests/federation/test_objections_to_keys.py`, which failed before the fix. `test_an_objection_outlasts_its_server` shows what the owner's objection does.
