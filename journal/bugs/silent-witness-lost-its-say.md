# A forged key was taken while the server that objected was silent

**Found by** a test that froze its scripted servers for 3 s by accident. With no notary, the top moderator's server offers a made-up key for an event in the state at our join.
An honest server lacks the event, so the key is refused. The search is repeated, and the first time that the honest server gave no answer, the key was taken for good.

**Cause.** No answer, a fault and "I am not in that room" were one result, and counted for nothing. The key's owner was waited for only if its keys were valid and could not be fetched either.
So an owner lost its say too if it gave its keys and a 503 to everything else, or if our copy of its keys had run out.

**Fix.** After the join, a server that gives no verdict keeps its say, unless it answers that it is not in the room or is gone (`Keyring.is_gone`). An owner's silence bars the key, and a witness's is a vote against.
During the join, an owner that gives its keys is waited for too.

| Option | Why not |
|---|---|
| Count a witness's silence only if its keys are valid and cannot be fetched | Keys are renewed only when needed, and a busy server can give its keys and nothing else |
| Store each denial | It needs a table, and misses a key that is first offered during the silence. It was [added later](objection-was-forgotten.md), beside this fix |
| Count every silence | A room with long-dead members could never take a true key |
| Count witnesses' silence during the join | The join's server names the witnesses, so a forger loses nothing, and honest joins would fail |

**Cost.** A true key that comes after the join can wait a day longer, if servers that once answered us have died. Meanwhile the room fails safe.
An owner that has dropped a key, and gives only errors about the room, keeps its old events unverified until it answers or a notary is listed. If the join rests on those events, it fails.

**What no server can do better.** A server that has never answered, or has been silent for a day, sends the same bytes as a dead one: none. Waiting for it without end would leave every room with a dead member unverified.
That holds only for a server that has not [objected already](objection-was-forgotten.md).
The rest is [the forgery that needs a notary](joins-server-chose-its-witnesses.md#with-and-without-a-notary).

**Tests.** `test_later_a_server_keeps_its_say_while_it_is_silent` and `test_an_owner_that_gives_only_its_keys_is_waited_for_at_the_join` failed before the fix. `test_a_witness_that_is_gone_does_not_keep_a_later_key_out` guards the other side.
