# Two clusters on one machine drew the same address

**Found by** a developer, a model, while many tests ran at once.

**How it showed.** One start in about forty failed with "Address already in use" on its own loopback address.

**Cause,** inferred and not traced. The address was one of 51,200. Two clusters that drew the same one before either listened both found it free.

**Fix.** It is one of 6.5 million. That makes the race rarer, and does not remove it. A start that meets it still names the cause.

**Test.** None, since only chance shows it.
