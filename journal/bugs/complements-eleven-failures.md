# Complement's eleven failures

K31. A developer, a model, went through the eleven, and read the source of seven. **None was found to be a bug.** The suite was not run again, as its deployment hook is not in this repository.
[Conformance](../../docs/developers/conformance.md#failed) gives each reason. Most fail on how Cairn asks or words something, and so stop short of what they are meant to check. That part was tried on a real server.

| Test | What it is meant to check | Here |
|---|---|---|
| `TestCorruptedAuthChain` | State whose auth chain has a hole is not taken | Holds |
| `...IgnoresMissingEventWithBadJSON...` | A fetched parent with a float is dropped | Holds |
| `TestSyncOmitsStateChangeOnFilteredEvents` | A filtered sync has the state of a late fork | Holds |
| `TestUnrejectRejectedEvents` | An event shows once its missing parent has come | Already `test_an_event_waits_for_a_parent_that_comes_later` |
| The two of MSC4297 | State resolution 2.1 | In the earlier run they passed once their peer withheld the gap |
| `TestDeviceListsUpdateOverFederation` | A new device is announced | In the earlier run it passed once a spare notice was allowed |
| `TestMSC4311FullCreateEventOnStrippedState` | | Its reviewers [call it flawed](https://github.com/matrix-org/complement/pull/871) |
| `TestSearch`, `TestRoomState`, `TestThreadedReceipts` | | Search, a null `avatar_url` and mentions by name, which Cairn leaves out on purpose |

**Test.** `tests/federation/test_what_complement_stops_short_of.py` has the first three. They passed with no change to the server.
