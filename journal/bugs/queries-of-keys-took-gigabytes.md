# Queries of keys took gigabytes

**Found by** a tester of clients, a model: `key_query_takes_gigabytes`.

**How it showed.** A member asked 100 times for the keys of a remote account with padded devices. The answer had 0.8 MB, and the front took 1.7 GB.

**Cause.** Each request parsed the answer, which took 20 times its size, and held that unreserved while it waited for other servers or its own shard.

**Fix.** An answer is checked and turned back into text at once, for the users who were asked about. It is reserved against the asker while slower servers are awaited. Claims of one-time keys go the same way.

**Option that lost.** Passing the text on unparsed would save that work, but one user's odd key could then spoil a client's whole reply.

**Cost.** Each answer is encoded once more. Past 64 MiB for one party, a server is listed in `failures`, and clients ask again.

**Test.** The last of `tests/federation/test_outgoing_plumbing.py`.
