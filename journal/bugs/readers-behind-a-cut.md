# A cut can overtake a member who is online

**Verdict.** No server can avoid it. It is a limit, and happens only within the age that the operator has chosen.

**Proof.** Clients pull. A device that is syncing may take any time to ask again, or to page back through a `limited` timeline, and until it asks it cannot be told from one that never will. Suppose that messages must be gone by some time, by an order or for space. Take a device that asks just after that. A server that answers with them has not deleted them, and one that has deleted them cannot answer. Waiting for readers first only moves that time: a bounded wait has a slower reader, and with an unbounded one any member can keep any text, or fill the disk.

So all that a server can offer is a wait of the operator's choosing, and the truth afterwards:

| Cut | Spares |
|---|---|
| The governor's | `history.min_age`, a day by default. It freezes a room or refuses sends sooner than cut below that |
| `cairn compact`, and a room's `--keep` | 30 minutes, or `history.min_age` if that is less |
| `--at-once` | Nothing, as its purpose is not to wait |

A reader who is overtaken gets a `limited` timeline with the signed checkpoint.

**Test.** `tests/budget/test_readers_behind_a_cut.py`.
