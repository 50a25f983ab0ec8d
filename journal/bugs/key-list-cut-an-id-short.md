# `cairn key list` cut an ID short

**Found by** a tester of the operator's tools, a model.

**How it showed.** In a pipe, a rotated key's ID ended in an ellipsis.

**Cause.** The table was fitted to 80 columns.

**Fix.** It is as wide as it needs.

**Test.** `tests/operations/test_listing_keys.py`, which failed without the fix.
