# One flipped bit in a fragment's name made the repair destroy the blob

**Found by** an independent tester, a model: `cluster/one_misnamed_fragment_destroys_blob`.

**How it showed.** One bit of the checksum in a file's name was set, on one node of three. The sound fragments on the other two were deleted, and the upload could not be read again.

**Cause.** The mender filled the greatest stripe that any listing showed. It encoded good data under the false checksum, counted the unread fragment towards safety, and pruned the true stripe.

**Fix.** When listings show more than one stripe, every header is read before planning, which drops a misnamed file. Data that does not match the planned stripe gets a new stripe above it. Before pruning, each fragment of the replacement that this mender did not write is read in full. A second tester, a model, found that a number with a leading zero passed for a sound name, which it no longer does.

**Options that lost.** Comparing only size and checksum misses a flipped generation, which left the blob one fragment short. Reading whole fragments before planning would repeat in every round while a node is down.

**Cost.** A node that returns with a superseded stripe causes one paced read of that blob. A blob that was already destroyed must come from a backup.

**Test.** The last four of `tests/storage/test_vault.py`. They failed without the fix.
