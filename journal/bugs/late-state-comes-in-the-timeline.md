# Late state comes in the timeline

Two of Complement's failures were listed as a wrong answer. They were judged again, and neither is one.

**`TestSyncOmitsStateChangeOnFilteredEvents`** sends a state event on an old fork after two messages, and expects a first sync with a limit of one to have the second message, and that event under `state`. Cairn has that event in the timeline. The client ends with the same state.
The specification's section on syncing orders a timeline by arrival, which is Cairn's answer. Synapse gives it too in a later sync of the same story, and in a first sync if there is one message. With two, its first sync sorts by depth. MSC4445 describes that as a departure from the specification.

| Fix that lost, by reasoning | Why |
|---|---|
| Move a late state event from the end of a first timeline into `state` | It would be in no timeline and behind no gap, so the reader would never see it happen |
| Sort a first sync by depth | It breaks the specification's order, and `prev_batch` would no longer divide what was shown from what was not |

**`TestDeviceListsUpdateOverFederation`** expects no notice about a user after the one for their join. The specification has their server send an update when they join, and Cairn does. Synapse too names a user for an update that changes nothing.

**Tests.** `tests/client/test_synapse_syncs_alike.py` runs each story against both servers.
