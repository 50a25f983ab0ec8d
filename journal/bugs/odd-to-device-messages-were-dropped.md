# Deep, wide and large to-device messages were acknowledged and dropped

| Case | Now |
|---|---|
| Nested over 127 deep | It arrives as a string, under the type `coop.kettleworth.content_as_text`. Past what Python's parser reads, nearly 1,000 levels, the transaction gets a 400 |
| An EDU for over 500,000 devices | It is split at its commas into EDUs of 64 KiB, in the same way at each repeat |
| Over a quarter of `shares.to_device` | It may use all that is idle, and waits for a syncing device to free some |
| A stranger's of over 1 MiB, with no space just now | A 429, like a small one |
| No space can be had | It is counted in `cairn status`, and the member gets a notice |

**Why a string.** Synapse passes 900 levels on as they are. But a client's parser may refuse the whole sync that carries them, for good, so any stranger could stop a device.

**A trial that lost.** It simply let a server's message be as large as the share. By reading, one such message would then have pushed out the room keys of all that server's other users. So past a quarter it takes only idle space.

**What no server can avoid.** A message may be larger than the disk that is left for it. The answer to a transaction cannot name an EDU, so the server can only acknowledge it or refuse everything. A sender repeats a refused transaction before any other, so refusing would let any user of that server cut all its rooms off from us, and the message would still not arrive.
With default shares that takes a message of about a 200th of the budget, or a share that is nearly full.

**Tests.** `tests/accounts/test_large_to_device_messages.py` and `test_full_to_device_share.py`.
