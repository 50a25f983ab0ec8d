# A huge to-device message was acknowledged and dropped

**Found by** a second reader of [an earlier fix](large-to-device-edu-lost.md), a model, who saw that its proof did not force the bound of 1 MiB.

**How it showed.** A server sent one message of 1.1 MB, and its share had room for hundreds. It got a 200, and the device got nothing.

**Cause.** Two bounds stood in for the share. A front could not parse more without spending 25 times its size, and a shard could not commit much more at once.

**Fix.** From level 7 the front keeps such a message as text, and checks it in runs of 64 KiB, as it already did for the signature. The shard writes it in parts of 1 MiB, which are paid for at once.
The message's row comes last, so no device sees half of one. A repeat discards what a crash left, and otherwise that expires in ten minutes.
The bound of 500,000 fields now counts an EDU's devices, and not the fields of their messages.

| Option | Why it lost |
|---|---|
| Refuse the transaction | Its sender repeats it for ever, so one user of a lenient server could stop all that it sends us |
| Raise the bound to one commit's | Tried before. It only moves the bound |
| Several rows in the device's inbox | A sync between two commits would acknowledge half a message |

**A regression,** found by a tester of this fix, a model: `strangers_large_message_blocks`. A stranger with no room is told to retry, so one huge message kept back all its others. Over 1 MiB, a stranger's message that does not fit is now dropped, as it was before.

**Cost.** Checking a message of 10 MB takes a few seconds of a front, in short turns. Its sync is as large. Ordinary messages are stored as before.
What its share cannot hold is still dropped, which the earlier proof covers.

**Tests.** `tests/accounts/test_large_to_device_messages.py`, with a crash at each step.
