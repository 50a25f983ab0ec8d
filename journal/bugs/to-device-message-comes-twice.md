# A repeated transaction's to-device messages came twice

**Found by** an independent tester of 0.6.0, a model: `known/k36_to_device_message_comes_twice`.

**How it showed.** While other servers filled `shares.to_device`, a server repeated its last transaction. Of 1,000 messages, 99 came again.

**Cause.** To make room, half of the server's IDs were forgotten, even those of its last transaction.

**Fix.** All IDs of a transaction get one stamp, which a repeat renews, and a server's newest stamp is never forgotten. To make that affordable, an EDU that is delivered leaves one ID on a shard in place of one for each recipient. So a server pins about 6 kB at most.
Older transactions' IDs can still go in a full share. The specification has a server finish one transaction before it sends the next.

**Options that lost.** Keeping every recipient's ID lets one transaction fill the share for a day. One digest for the transaction fails when the sender adds newer messages to its retry.

**Test.** `tests/accounts/test_repeated_to_device_transaction.py`, and the transaction refused halfway in `test_full_to_device_share.py`.
