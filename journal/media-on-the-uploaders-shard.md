# An upload lives on its uploader's shard

**Problem.** A quota belongs to a user and a file is found by its ID. On different shards, they cannot
change in one commit.

| Option (reasoned, not run) | Verdict |
|---|---|
| Shard by the ID's hash, and charge afterwards | Uploads made at the same moment all pass the check: 50 of 50 MiB each within the rate limit |
| Shard by hash, and reserve quota first | Two more commits an upload, and reservations to expire on a second shard |
| Begin the ID with the index of the uploader's shard | The commit that lists a chunk also charges it |

**Choice.** The last. Listing and quarantining a user's files become one shard's work too. The number of
shards never changes, so the IDs stay valid. A heavy uploader loads one shard's owner, but not its
disk, as the bytes are spread over the vault.

Writes go through the owner, because only it may publish a blob. Reads do not: a front gets the list of
chunks and reads the vault itself.

On one node, on a 32-core EPYC with a load average near 90, a 50 MiB file took 1.1 to 1.3 s up and 0.5 s
down. The first 800×600 thumbnail of a 12-megapixel JPEG took 277 ms, and the next request 23 ms.

**Left open.** Each chunk is a blob, with a fragment file on each node of its stripe. A 3 kB thumbnail thus
takes a disk block on six of 12 nodes, far more than the 4 KiB that it is counted as. Packing small
files into shared blobs would fix that, at the price of rewriting a pack to delete one.
