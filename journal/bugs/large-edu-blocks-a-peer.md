# One large EDU stopped all that a server sent us

`federation/large_edu_blocks_a_peer`, found by an independent federation tester, a model.

**How it showed.** A Synapse user's device keys of 1.2 MB got their transaction a 413, which Synapse repeated for ever.

**Cause.** A part over 1 MiB refused the whole request, as its canonical form is built before the sender is known.

**Fix.** Such a part is taken to be canonical as it came, for the signature, and is then left out, unless it is [to-device messages](large-to-device-edu-lost.md). If it is about a user's devices, that user is still marked as changed.

**What remains.** A whole transaction of over 12.5 MiB is still refused, as is a large part that was not sent in canonical form. Reasoned, not run. Synapse refuses a request of the same size.

**Test.** `test_a_part_that_is_too_large_costs_the_transaction_nothing_else` in `tests/federation/test_refused_items.py`.
