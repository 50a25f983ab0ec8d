# A replaced machine evicted its replacement

**Found by** an independent storage tester, a model: `storage/replaced_machine_evicts_its_replacement`.

**How it showed.** At its second boot, a replaced machine ran on under its replacement's entry, and took the log's seat from it every 2 s.

**Cause.** Its first boot stored the new roster, and nothing else recorded who it had been. The warden believed a joiner about its address.

**Fix** (`node/identity.py`).
- A node's directory records its generation and host. It passes to a later one only on a machine that has the roster's address.
- A supervisor stops if another answers at its own address. That covers an emptied directory, a name that was added again, and a wrong `--name`.
- The warden calls a joiner back before it removes any seat.

**Cost.** One small file, which an existing directory gains at its first start. `admit` takes the joiner's run ID. A replacement behind a translated address must start with an empty directory.

**Lost.** Refusing every older generation would lock out a replacement on the same machine that was started a moment early, as `cairn up` can do.

**Tests.** The last two in `tests/node/test_node_steps_aside.py`.
