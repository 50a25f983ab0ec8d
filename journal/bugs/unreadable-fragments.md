# Fragments that could not be opened passed for sound

**Found by** an independent storage tester, a model: `storage/unreadable_fragments_pass_for_sound`.

**How it showed.** One node's fragments had mode 0. `cairn verify` and status found nothing, and with a second node down the uploads could not be read.

**Cause.** Only ENOENT and EIO unlisted a fragment. Any other error made the node look silent, and a silent node is taken to keep its fragments. It also ended the scrub.

**Fix.** Any error but the process's own (EMFILE, ENFILE, ENOMEM) stops the file from counting, and changes the node's loss mark. So does damage that cannot be deleted.
The file stays until it is replaced, and counts again once it can be read. The scrub logs a folder that it cannot list, and goes on.

**Cost.** None.

**Options that lost.** Deleting such files, as damaged ones are. On a server of one node, a wrong owner would then destroy what `chown` puts right.

**Tests.** `test_a_fragment_that_cannot_be_opened_is_rebuilt` and `test_the_only_copy_counts_again_once_it_can_be_opened` in `tests/storage/test_vault.py`.
