# A download of a lost file never ended

**Found by** a developer, a model, while testing `storage/k28_healthy_over_blobs_known_lost`.

**How it showed.** The reply was a 200, and then the connection broke. A client takes that for the network's fault, and asks again for ever.

**Cause.** The head was sent before the first blob was read.

**Fix.** `services/media/transfer.read` reads the first chunk and locates the others before it returns. A blob that every node says is missing gives a 404 that says so.
A node that is down gives a 429, as elsewhere. Unread damage in a later chunk still breaks off one reply, and the next gets the 404.

**Cost.** The head comes with the first chunk, and after one look-up for each other chunk, which the read would have made later.

**Twins.** Downloads by other servers and thumbnails use the same function.

**Option that lost.** A 500. Synapse backs off from a server that gives one.

**Test.** `tests/node/test_lost_file.py`. It failed without the fix.
