# Any member's server could act as a room's admin

**Found by** an independent tester of the known bugs, a model: `known/k44_member_server_forges_admin`, `known/k44_join_server_forges_live_admin`,
`known/k44_relayed_join_plants_admins_key` and `known/k44_unsigned_event_silences_room`.

**How it showed.** A server with one user of level 0 made up a key for the admin's server, offered it when asked, and sent power levels and bans under it.
That needed one missed request to the admin's server, or to be the server through which we joined, or, if the admin's server was a Cairn, one join with a made-up
signature in that server's name. An unverifiable `m.room.encryption` stopped our members' messages for good.

## Cause

A key taken on the word of a room's servers proved any event of that room, limited only by a date that the sender chose. A silent owner had no vote, a join's
answer was not weighed at all, and holding an event counted as backing every signature on it. Cairn also passed on signatures in its own name that it had not made.

## Fix

| Rule | Where |
|---|---|
| A key is looked for only for events in the state at our join. It proves those, and scrollback from a gap that lies before that join in the timeline | `verifier.py`, `arrivals.precede_join` |
| Pushed events, fetched parents and the state across a gap need the owner's key, from the owner or a notary | `receiver.py`, `source.py` |
| An owner that is in the room decides: it must serve the event with that one signature. One that shows us nothing for 8 s says no, since the join's server can keep our join from it | `inquiry.py` |
| Otherwise, during the join, backers must outnumber the room's other servers that lack the event. Afterwards the highest-ranking server must also be a backer, because an attacker would choose the moment | `witnesses.py` |
| Precautions come only from the state at our join, and end if the supposed signer disowns the event. An upgrade lifts the others | `left_out.py`, `left_out_migration.py` |
| A signature in our name is served only if it is ours. This is done when serving, so that it also covers what is stored already | `signer.py` |

Twins: replaced key IDs, retries of left-out events, and comparisons with a peer all go through the same weighing. A scrollback answer is cut down to the ancestors that were asked for.

## Cost

- **The promise that an unverified event fails safe now holds only for the state at our join.** A true ban, ACL or encryption event, from a server whose key
  we lack and cannot fetch, has no effect until its owner or a notary supplies the key. `cairn status` lists the room meanwhile.
- A join asks each keyless signer, and sometimes five other servers, about one event for each key. A server that hangs adds 3 s, and one that shows nothing 8 s.
- Where the founder is gone and the room has only two other servers, either can fail our join by denying the founder's events.
- Scrollback passes over messages whose key signed nothing in the join's answer.

## What stays

The join's server can still forge events of a server that is away or has left, if it also outnumbers or hides the honest members. Such a key also proves the
states that a peer gives for that scrollback. Without a notary, a dead server's true key and an invented one look the same. Forgeries that an earlier release accepted stay.

## Options that lost

- Limit a key by date or depth: the sender chooses both.
- Join again through an owner that denies the event: any member could become our join's server by dropping a key. Refusing the join would let it bar all joins.
- Let any ancestor of the join bring a new key: a member can have cited a forged parent before we came.

## Tests

`tests/federation/test_keys_from_the_room.py`, `test_unverified_events.py` and `test_old_precautions.py`. The tests that expected a room's key or an unverified
restriction to act on live events asserted this bug. They now assert the opposite, and those of precautions run on a join's answer.

**The promise checker changed with it** (`sim/promises/dead_servers.py`). It required a ban after the join, signed with a key that only the host knew, to take effect. It now requires that it does not.
Its re-keyed server, which refuses all history and yet offers joins, could not be joined until [a later fix](mute-founder-bars-join.md).
