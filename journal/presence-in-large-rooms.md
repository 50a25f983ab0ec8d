# Presence is asked for in large rooms, and never guessed

## The problem

Changes of presence travel only through encrypted rooms and rooms that have never had over 16 members. In a room of n members each change would be n notices, and one for each server.
Outside those rooms Cairn answered `offline`, whatever the user was. A second reader of the manual's limits, a model, called that a wrong answer. It was given in four places:

| Where | Now |
|---|---|
| `GET /presence` of a local user who shares only a large room | The truth. The user's shard always had it |
| The same of a user who shares no room | 403, as in Synapse |
| A sync, when the last such room was left or grew | The truth with `currently_active: false`, for a local user who still shares a room. Otherwise nothing |
| A remote user of whom we had not heard, or had stopped hearing | They are forgotten, and `GET` gives the specification's 404, "no presence state for this user" |

`currently_active: true` is the specification's promise that a further update will come. The last word takes that promise back.

## Options that lost, all reasoned

| Option | Why |
|---|---|
| Send every change through every room | A third of `everyday`'s EDUs are presence, and each change would wake all of a room's readers |
| Only local users' changes, and only to local readers | Still n² notices a day for n local members |
| Go on carrying a room's first 16 members | Their changes reach all who join later, and it does nothing for a reader who leaves a small room and stays in a large one |
| Put the withdrawal off until the user really goes offline | It needs a stored row for each user and room. A device that syncs the next day is still told `offline` of someone who is back |
| Keep all remote users' presence, for `GET` | A row and a write for each change in a large room, and a question to each of the asker's rooms to find one that is shared |

## What it costs

Nothing on the path of an event or an EDU. `GET` reads the asker's list of rooms. A withdrawal costs its reader up to two more calls for each local user in it.

## What stays

No sync and no other server hears of changes through a large unencrypted room. A device keeps the last word that it had, so it can show someone as online who has gone, until it asks or starts afresh.
An [earlier fix](bugs/stale-presence.md) said `offline` to avoid just that. With no updates one of the two displays must go stale, and only this way is each answer true when it is given.
Another server shows its own default for our users there, which in Synapse is `offline`.

The specification says that presence is "sent to interested parties where users share a room membership". It has no MUST for that, for clients or servers, and its 404 covers a user who "isn't exposing presence information to you".
Stock Synapse does send it through every room, so this is a feature that Cairn lacks. Where no room is shared any more, the two agree.

## Tests

`tests/client/test_presence.py`, `tests/federation/test_presence_at_a_join.py`, and one beside Synapse in `tests/client/test_synapse_syncs_alike.py`. Each new case was seen to fail before.

The script `clients/presence_frozen_in_room` prints a stranger's `GET`, and so now breaks on the 403. A copy that has the user ask instead, with the same checks, behaves.
