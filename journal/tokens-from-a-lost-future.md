# Tokens from a lost future

**Problem.** After a directory was copied, used and put back, a signed-in client got 12 of 40 new messages, with no gap marked.
A token is a vector of shard positions, and the restored shards gave the same positions to other events. It was worse than it looked:
a token acknowledges to-device messages, so the client's next sync also deleted room keys that it had never seen.

| Option | Verdict (reasoned) |
|---|---|
| Refuse a token that is ahead of the shard | Only works until the shard passes it, which takes seconds |
| Have the restore command raise positions, or a server-wide generation | Nothing runs when an operator copies a directory back |
| Jump positions by the clock, or at random, at each opening | No token changes. But safety would rest on a clock, or on jumps of 44 bits that every stored position would pay for |
| One checksum of all shards' histories in the token | Small, but checking it needs every shard, so one dead shard would stall all rooms |
| **An era for each shard in the token** | About 6 bytes a shard. Built |

**Choice.** Each opening of a shard starts an era with a random name, and records where the last one ended (`cluster/shard/eras.py`).
A position is in the shard's history if its era is known and had not ended before it. The end matters for a copy that was taken from a running
server: the lost future began in an era that the copy knows. Tokens of earlier releases have era 0, which ended at the upgrade.

The usual case costs one comparison on the front. A token from another era is judged by the shard, in the call that it needed anyway.

**What it misses.** A machine that is rolled back together with its memory goes on in the same era, so [tags](bugs/rolled-back-with-memory.md) were added for that. A rollback made before the upgrade is missed.

**A wrong turn.** A user who has only left rooms in a shard gets a position there without asking it, and so had no era. Paging from such a token
then started at the beginning. That position comes from the user's own shard, which is checked, so it is now marked as vouched for.
