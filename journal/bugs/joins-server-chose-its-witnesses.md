# The server through which we join chooses who checks it

**Found by** a developer, a model, as part of `forged-at-join`, which is now a [limit](../../docs/limits.md) of servers that have no notary.

**How it showed.** A member named an honest server in `via`, after the forger. A topic in a dead moderator's name still entered the state, if the forger left the honest server out of its answer or had one accomplice.

**Cause.** The voters come from the forger's own answer, and from only the first two names of `via`. Later tries forget those. A vote counts servers, which cost a forger nothing.

**Tried, and undone.** Every other server that the join could have gone through was asked, and one that seemed to be in the room and did not show the event refused the key.
Then one honest server in `via` that was sick, or did not federate with us, barred the join of a room with a dead founder, or kept a dead moderator's ban out for good. That was found by an independent tester of fixes, a model: `outsider_in_via_vetoes_key`.

A veto only for a server that shows us the room and lacks the event lost too. The forger can keep our join from that server, or arrange an ACL, and its 403 then looks like an outsider's.

## What no check can close

If every server that we can ask was chosen by the forger, two runs look the same. In one a server died, or lost its key and left, and the host has its true key. In the other the host made the key up, and signed that server's true events again beside its own.

| Evidence | Why it does not tell them apart |
|---|---|
| Event IDs, hashes and the room's ID | They do not cover signatures |
| A signer that has left, and answers | It lists neither key in either run, and shows a room that it has left to nobody. Refusing its events would close the rooms of every founder who set a server up again |
| Its present key on older events of the answer | The host signs those again too |
| Dates and depths | The host chooses them |
| More of the room's servers | The host gives the list |

Only a party that the host did not choose can help, such as a notary.

**Tests.** `test_another_server_that_the_member_named_has_no_veto` in `tests/federation/test_keys_from_the_room.py` fails with that attempt.

## With and without a notary

In 0.6.0 a server that has a notary takes no key from a room, and a public name has a notary by default. The price is that a room whose create event or power levels need a key that the notary lacks cannot be joined.
The default notary is not asked about a server that answers, so a key that a running server has dropped needs a notary that the operator has listed.

**Without a notary the forgery cannot be detected.** Take two worlds. In the first, a server G signed a topic with key K and vanished, and the room's server H holds K. In the second, H made up K and the topic.
We never heard from G. H lists the room's servers, and any accomplices answer as H does. Every byte that reaches us is the same in both worlds, so we must act the same in both.
We can refuse in both, and never join an honest room whose founder is gone, or accept in both. An operator who prefers to refuse lists a notary. `tests/federation/test_notaries.py` has both outcomes.

**A second reader, a model, checked this proof.** It holds for a server with no notary. It also found two ways to miss a key that the notary has. Its guess that they barred a join was wrong: a running server joined such a room before the fix too.

- Two keys of one server shared a query that named only the first. Each set of key IDs now has its own. A stranger who makes up key IDs thus costs the notary a query each, as one who makes up names already did.
- A copy that ran out before the newest event was dropped, though it proves the earlier ones. It is now kept, unless we hold that key already.

The default notary was tested only in one process, with its answers faked. Running servers were tested with a listed notary on loopback.
