# An invite was read in whatever version its sender named

**Found by** an independent tester of access, a model: `access/invite_in_wrong_version` and `access/wrong_version_invite_stops_compaction`.

**How it showed.** An invite that named another room version entered the state under an ID that the room's version does not give it, and Synapse dropped our later messages.
In a room of version 1, compaction and `cairn verify` then failed with an internal error.

**Cause.** A parsed event does not carry its version, and nothing compared the one that `/invite` named with the room's.

**Fix.** Wherever an event is read in a version that another server named, the shard compares it with the room's.

| Place | Now |
|---|---|
| `/invite` for a room that we know | 400. Versions 1 and 2 count as one, since `/v1/invite` names none |
| Invites that an earlier release signed and kept | Never given to the room |
| `make_join` for a room that we know | The next server is tried, before anything is signed |
| Events that came during a first join that failed | Dropped before the next join begins |
| A transaction that was read before the version was final | 429 if it has changed meanwhile. Events that await keys are read only once it is final |

A room that already holds such an event can be compacted again, and `cairn verify` names the event. It cannot be taken out, since our own events cite it.

**Cost.** None in ordinary use. **Test.** `tests/federation/test_wrong_versions.py`.
