# The server through which we joined chose who would check it

**Found by** a developer, a model, as part of `forged-at-join`.

**How it showed.** A member named an honest server in `via`, after the forger. A topic in a dead moderator's name still entered the state, if the forger left the honest server out of its answer or had one accomplice.

**Cause.** The voters came from the forger's own answer, and from only the first two names of `via`. Later tries forgot those. A vote counts servers, which cost a forger nothing.

**Fix.** Every other server that the join could have gone through is asked, and one that is in the room and does not show the event refuses the key (`federation/inbound/witnesses.py`).
The room keeps their names for later tries, at which one that is only briefly away is waited for. They are trusted no further than before: any of them would decide the whole state if the join went through it.

**Cost.** Up to nine more servers are asked, and only if a key is missing. A named server that lacks a true event keeps it unverified. A hostile one that denies the founder's events makes the join go through itself, where the others check it in turn, or fail.

## What no check can close

If every server that we can ask was chosen by the forger, two runs look the same. In one a server died, or lost its key and left, and the host has its true key. In the other the host made the key up, and signed that server's true events again beside its own.

| Evidence | Why it does not tell them apart |
|---|---|
| Event IDs, hashes and the room's ID | They do not cover signatures |
| A signer that has left, and answers | It lists neither key in either run, and shows a room that it has left to nobody. Refusing its events would close the rooms of every founder who set a server up again |
| Its present key on older events of the answer | The host signs those again too |
| Dates and depths | The host chooses them |
| More of the room's servers | The host gives the list |

Only a party that the host did not choose can help: a notary, or a server that the join names. So `forged-at-join` stays open for a join that names no other honest server in reach.

**Test.** `test_nor_against_another_server_that_the_member_named` in `tests/federation/test_keys_from_the_room.py`, which failed without the fix.
