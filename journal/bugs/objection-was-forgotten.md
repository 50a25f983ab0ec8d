# A forged key was taken once the server that objected was gone

**Found by** a model that read [the proof](joins-server-chose-its-witnesses.md#with-and-without-a-notary) that a forgery cannot be detected without a notary. The proof needs the same bytes to reach us from an honest room and a forged one. After an objection they differ.

**How it showed.** On a running server, a forged topic was kept out at the join, and entered the state at a later search in each of four cases:
the owner had been silent for a day, the witness had, the witness said that it was out of the room, or the forger had kicked the witness's member. The last needs no wait, and is the forger's own choice.

**Cause.** Each search took a new vote, and nothing recorded the last.

**Fix.** When a key is refused or an event disowned, the room stores who objected, under the supposed signer. Those servers are asked at each later vote, in the room or not, and count against unless they back the event.
One that is no longer a witness can only withdraw its vote, or a forger could gain voters by having accomplices object first.

| Option, by reasoning | Why not |
|---|---|
| Store the refused key, or the event | The forger signs again with another key, or makes another event. Rows would grow with each |
| Store a bare "refused" | A witness that was only behind could never let a true key in |
| Forget an objector once it backs a key | It can back the owner's true key and object to a made-up one |

**Cost.** One table, and a read before each vote. If an objector dies, a true key of that owner can stay out of that room for good, until a notary is listed.
An objection includes a server that knows the room and shows nothing even when handed our join, as an honest one does after a forgery. So a server that fails in that way, and never answers again, counts too.

**What remains.** A forger who offers no key until the witnesses are gone or kicked meets no objection. Before a key is offered, a witness's lack of the event is not asked for, as it may only lack the key too.
That is the limit's "hides the room's other servers". Objections made before this fix were not stored.

**Tests.** The four cases are in `tests/federation/test_objections_to_keys.py`, and failed before the fix. Each restarts the server between the objection and the search.

**A second reader, a model, checked what remains.** It holds, for a server with no notary. Take an honest room whose host is slow to supply a dead server's true key. Its witness lacks the key, and so the event, and is kicked for some other reason.
Every byte that reaches us is the same as from the forger, even if we ask the witness before the kick. Counting that lack would keep the true key out for good. The forger gains no new power either: it could have left the witness out of its answer to the join.

On a running server, the forger offered its key only after the join. With the witness kicked first, the topic entered the state. With the witness still there, it had not after 35 s. Each ran once.

By reading, two more cases store no objection. Neither gives a forger more than holding back its key does.

- An offer that is refused before the vote, as the owner is awaited or no leader backs it, is put to no witness. So the limit now says "before it is asked", where it said "before any key is offered".
- Only 16 objectors were kept for an owner, and accomplices could take those places first.

**Every objector is kept now.** A seventeenth had come to count as the owner's own objection, which barred a true key even when all had withdrawn. A row grows by one name for each of the room's servers that objects.
That a dead objector bars a true key is no fault: an honest witness that was behind and then died sends the same bytes as one that met a forgery and then died. `test_the_objection_of_a_server_that_has_died_stands` shows it.
