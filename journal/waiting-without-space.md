# When others have filled the inbox

**Problem.** A share of the inbox is bounded, and names cost nothing. Four names filled the strangers' share for 30 days. A server whose join had not reached us then got a 429 for its first message, and so could send nothing to its other rooms. A refused event was forgotten, so nobody asked for its parent, though that server would have given it at once.

**Choice.** Fetching and judging need no space: only waiting on disk does. So a refused event now waits in memory, as an ordinary member of its room's backlog, and is not acknowledged. The request is held for 3 s. It or its repeat gets a 200 once the event is judged, shown or saved. Its sender still has it, so a crash or an eviction loses nothing, and a 200 promises what it did.

Two smaller rules came with it. A server that the strangers' share refuses draws on the inbox if it is in another room of ours, so servers in no room take nothing from one that has rooms to be held up in. And the repeat of an event that is already saved needs no space: it used to get a 429.

| Option that lost, all reasoned | Why |
|---|---|
| Note the ID, answer 200, and fetch it later | The sender may never serve it, so a 200 no longer means kept. Notes are bounded too, and more names fill them |
| The heaviest holder's events shrink to such notes | The same, and most of the strangers' share is keys, invites and to-device messages, which cannot be fetched again |
| Each holder may take a part of what is still free | It only raises the number of names: about thirty leave nothing |
| A reserve for each server that has a member here | Each join of 1 kB would then bring 64 kB past the share |
| In memory, the heaviest gives way, as in other classes | Many names with one tiny event each would keep out an honest large one. With the oldest first, keeping anyone out takes 16 MiB of pressure in each round trip, for as long as it lasts |

**What is left.** An event gets 429s while it can be neither judged, shown nor saved. So others must have filled the share, and also its own server must withhold both the parent and a state, or no server may give its signer's key. For a server that is in a room of ours, those others must be members of our rooms, and eight or more at the usual sizes, since heavy origins leave 1 MiB to light ones. Such an event cannot be told from theirs, so no bounded disk always has a place for it, and [the other answers lose it](passing-faults-and-final-errors.md#why-a-429-holds-up-a-servers-other-rooms).

**Cost.** Up to 16 MiB in each shard worker, and one question to every shard for each refused stranger and minute. A message that is shown from memory is acknowledged, as the room has it. After a restart its missing parent is fetched only when another event or a reader needs it.

**Tests.** `tests/federation/test_others_fill_the_inbox.py`, and one with running servers in `test_inbox_quotas.py`.
