# Two clusters on one machine drew the same address

**Found by** a developer, a model, while many tests ran at once.

**How it showed.** One start in about forty failed with "Address already in use" on its own loopback address.

**Cause,** inferred and not traced. The address was one of 51,200. Two clusters that drew the same one before either listened both found it free.

**Fix.** Drawing it from 6.5 million only made the race rarer. So the process that draws a block of ports now claims it, by the name of an abstract socket, which the kernel frees when that process ends.

**Test.** `tests/node/test_local_addresses.py` makes two clusters draw alike, and was seen to fail.
