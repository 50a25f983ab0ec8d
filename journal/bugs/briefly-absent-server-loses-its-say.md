# One missed request let others speak for a living server

**Found by** a developer, a model, by reading, and then shown on a real server.

**How it showed.** The server through which we joined forged a topic in the name of a server that had answered us a moment before, and was now restarting.
After a join, an ordinary member's key was taken while the admin's server was away for one request, if our copy of that server's keys had run out.

**Cause.** An owner that did not answer had no vote. And `is_gone` went by the stored keys, which are renewed only when one is needed.

**Fix.** A server's shard records how long it has been silent. No key is taken for a server whose keys are still valid until it has been silent for a day.
A moderator's server is passed over only after such a day, and once its keys have run out. One that has never answered is gone at once, as before.

**Cost.** A new table. If a founder has dropped the key that made a room, and has just gone down, a join gets a 502 for up to a day.

## What stays

**Still open**, as `forged-at-join`: the join's server can forge state of a server that we have never reached, that has long been away, or that has left the room, if it hides or outnumbers the others. [A veto for the join's other servers](joins-server-chose-its-witnesses.md) was undone.
No check of the answer can stop that. Take two runs: in one a founder died and the host has its true key, and in the other the host made that key up and signed the founder's events again.
Event IDs do not cover signatures, so the two answers differ only in a key that nobody else can be asked about. Refusing both would close every room whose founder is gone.

An owner that offers joins and shows us nothing is [handed our join](mute-founder-bars-join.md).
The promise checker's re-keyed server lists a withheld key as retired, and the ban that waited for it must then apply.

**Tests.** `test_a_server_that_answered_lately_is_waited_for` and the next in `tests/federation/test_keys_from_the_room.py`, which failed without the fix, and one in `test_server_keys.py`.
The open one is `tests/known_bugs/limits/test_joins_server_forges_a_dead_servers_event.py`.
