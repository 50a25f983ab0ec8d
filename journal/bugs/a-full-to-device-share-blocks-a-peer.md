# A server whose to-device share is full has all its traffic refused

K35, from the project's own papers, reproduced by an independent tester of the known bugs, a model: `known/k35_full_to_device_share_blocks_server`. **Fixed.**

**How it showed.** One server's messages for offline devices filled its quarter of `shares.to_device`. Each transaction with another such message got a 429, and the room messages behind it waited for up to a day.

**Our wrong guess** was that refusing loses nothing. After that day the oldest messages were dropped anyway, so the server both blocked and lost.

**Fix.** A server may use the whole class. When the class is full, the server that holds most loses its oldest messages, which [cannot be avoided](to-device-dropped.md#what-no-server-can-avoid). So a flood pushes out its own sender's first.
Members' messages are never dropped, so members together leave a quarter for servers, and servers give way to them down to that. Remembered transaction IDs can fill the class too, and then the older half of that server's go.
This deleted the day of protection, the thinning of hoards, and the grading of owners.

| Option that lost | Why |
|---|---|
| Dropping from the largest queue | A flood that is spread over many devices would push out other servers' messages |
| Only waiting 2 s before a new message goes | Built first. A device that took longer between syncs lost messages, and one that had just returned lost its oldest while it fetched them |
| Never dropping for a device that syncs | One that does not acknowledge would block a peer for good. It gets a minute |
| Taking the space from history | Any server that shares a room could then delete our members' messages |

**Cost.** In a full class, a device that is away for only minutes can lose messages of the heaviest server. Many servers that each share a room with us can press an honest one down to their own size.
A transaction that is repeated after its ID was forgotten is delivered twice. The member gets a notice when the device returns, at most once a day. Which devices are syncing is forgotten in a failover, and the wait of 2 s covers their return. A lighter server may overdraw by 68 KiB rather than wait for the heaviest one's syncing devices, and past that those devices lose messages. Devices that have long been idle stay in the published list, so senders go on encrypting to them.

**Test.** `tests/accounts/test_bounded_invites_and_messages.py` and `test_full_to_device_share.py`.
