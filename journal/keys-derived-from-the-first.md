# Later signing keys are derived from the first

**Problem.** The key is a file on every machine. A rotation must reach fronts on machines that are down,
must never have one front sign with a key that another does not yet publish, and must survive a move,
whose safety rests on the old cluster erasing that one file.

**Options.** Only the last was built; the others were reasoned about.

| Option | Against it |
|---|---|
| The operator copies a new file to each machine and restarts | A machine that is missed signs with an expired key, and peers drop those events for good |
| Supervisors pass the new file to each other | A second protocol for catching up, and a node must not serve until it has run |
| The new key in a shard's table | It moves for free, but lies in the vault, where retirement cannot erase it. Fronts need a shard before they can sign |
| The log holds a random salt, and the key is a hash of the salt and the first key | The first key stays on disk, and its file is no longer the key in use |

**Choice.** The last. The salts are part of the view, which a front has before it serves, so signing
costs one more comparison of bytes. Neither the file nor the log gives a later key alone. Erasing the
file still ends all signing. A cutover sends the salts with the locked key, and a rotation is a
compare-and-swap on the state of the move, so the list cannot change in between. The cost is stated in
the manual: whoever has all of `secrets/` can read the log, but that would defeat the other options too.

Two commits, announce and then use, replace a start time, so no clock decides which key signs.

Events are stored unsigned, so the question arose of which key signs an old one. A key's validity has
an end and no beginning, so the newest key signs everything. A Synapse that first joined after two
rotations and a move accepted the room's whole state that way.

**Found on the way.** OpenID tokens and registration sessions were sealed with a hash of the key file,
so a leaked key would have gone on forging them after a rotation. They use the key in use now.
