# Tests replaced since 0.5.0

A redesign deletes tests with their mechanism, and can lose a check unnoticed. This is a second reading of the ordinary test files that went or shrank most.

| 0.5.0 checked | Today |
|---|---|
| Anchors expire at a cutoff 1 ms ahead | Restored in `test_room_compaction`, on a stopped clock |
| All 200 private messages outlast a flood by 25 s | Restored in `test_floods` |
| A room message follows a full to-device share | New: `test_absent_devices_block_no_server` |
| 7,000 sends within 420 s of an outage | Restored in `test_long_outage`, which now always runs (95 s) |
| `paced_backlog`: outages, key updates, another room's burst | New: `test_disturbed_backlog` |
| The rest of it, and `long_catch_up`: no overrun, stuck and silent servers | `test_long_catch_up`. Pacing is no longer given up for speed |
| `late_copies_of_key_updates` | The same file. Restored: a message passes none of 150 room keys |
| `overtaken_handshakes`: kicks, retries, declines, withdrawals | The tests beside `test_a_knock_hides_no_kick_from_a_slow_invite`. A retry now follows the first invite with a second |
| `a_trailing_copy_is_cut_over` | `test_a_slow_cutover_is_refused`, with `--long-pause` |
| `meter`, `budget_policy` | `test_meter`, `test_sharing`, `test_owned_bytes` |
| `node_declared_lost_*`, `node_damaged_database` | The same files, by generations |
| Late marks, brief 429s, the hold before the seal | Gone with their mechanisms |

**Two checks no longer held.** In 0.5.0 a message waited for no key update queued after it, and other members' messages passed late updates.
The first check was ported and failed: a batch of 100 later updates went one transaction ahead of the message. It passes now, as events go first if all of them are older than the updates. With events on both sides the batch still goes first, since splitting them would cost a third transaction. Nothing passes updates now.
Both cost a round trip for each hundred updates, and lose nothing.

Not compared: the other deleted tests of `tests/known_bugs/`. Single tests that left other files were matched by name only.
