# Outsiders wrote aliases into old rooms

**Found by** an independent tester, a model: `access/outsider_writes_into_old_room`.

**How it showed.** In a private room of version 1 to 5, a stranger or a banned server could send any amount of `m.room.aliases`, and members were shown it.

**Cause.** The auth rules of those versions allow it, and nothing else checked.

**Fix.** A local sender must be joined. A remote outsider's event is accepted, so that our state agrees with other servers', but counts against its server's
share as a stranger and is in no timeline. Past that share it is not stored, unless a member builds on it.

**Cost.** Past the share, our state can lack such an event until a member's event cites it.

**What lost.** Soft-failing them all, which would make our state differ from other servers' at the first one.

**Test.** `tests/federation/test_what_outsiders_get_and_give.py`.
