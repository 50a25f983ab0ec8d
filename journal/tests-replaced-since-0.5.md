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

Single tests that left other files were matched by name only.

## Changed tests

A model that wrote none of these changes read them.

| Test | Verdict |
|---|---|
| `test_slow_links` | As strict. It has the same assertions, rounds and limit of 60 s. Supervisors now get one exchange a round, where a spinning loop gave them many |
| `test_load_meter`: starved after 15 s, once 5 s | Looser than it had to be. 0.5.0 had no starvation, so the 5 s were never released, and the [wait of 10 s](bugs/heirs-fronts-fell-behind.md) is meant. The made-up clock needs exactly 12 s, which is now the limit |
| `test_a_walk_waits_for_a_full_inbox_to_drain`: no `/state_ids` | Rightly dropped. A walk now passes a full inbox, reaches the withheld parent and should ask for its state. The old check passed in one run, and saw 10 requests when the parent came 5 s later. The test instead refuses them, and checks the order of all 152 events. `test_gaps_and_cuts` still has three such checks |

## Deleted expected failures

Each test that left `tests/known_bugs/` was set beside its successor. Most assert the fix. The others assert a line of `docs/limits.md`, whose proofs were not read again.

| 0.5.0 checked | The successor | Now |
|---|---|---|
| A room that returns to a sliding list brings a compacted redaction | Had neither a list nor a cut | Restored, and passes |
| A device hears of 1,001 compacted redactions | Had no cut | Restored, and passes |
| An outsider's receipt meets a full `shares.strangers` | Covered only `shares.inbox` | Restored, and passes |
| A quiet room passes 1,000 queued events in a set time | Has 500, and must pass before half have arrived | Kept: a count replaces the time |
| A late invite stays hidden on Synapse for 60 s | Reads once, past Synapse's cache | Kept |
| A decline lands after 680 s | Delivers it after a new invite and join, with no wait | Kept. The wait was not tried again |

No test asserted these two limits: a stranger takes a lost name's invites once registration is reopened, and the status is healthy over unread damage. They now have `test_a_lost_names_invites` and `test_unread_damage`.

## Tests changed from b4cbee29 to ac834de8

Read by a model that wrote none of them. No limit, seed or timing was loosened.

| Change | Verdict |
|---|---|
| Equal lanes, 6bd0c672 | Rightly changed, but it promises less: shares are equal for each sender and its spare together, no longer for each front. Each lane still has one sender, and survivors keep their own. In 132 random losses, the busiest front never had more lanes than under the old code, and at most 16 fronts sent |
| `test_waits.py`, 582a4b19 | The old cases keep their figures, for senders who left. Refusals within 5 s no longer add up, which is the fix and is in the manual. Late ones have a new test. The code cannot tell a sender's 429 from our own quick 5xx, so a cluster that fails quickly shows no backlog |
| `withheld_parent_reorders`, `shakes_hands_twice` | Now ordinary tests, with the same checks |
| `each_page_of_a_gap_retests_soft_failures` | The old case is an ordinary test with the same bound. The expected failure and the known issue now have the narrower case |
| `test_overflow.py`, one deleted | Removed with its feature, in c1bc8cf4 |
| `test_guards.py`, endpoint cases, `test_load_meter.py`, `test_http_admission.py`, and the rest | As strict or stricter |
| `scripts/test` | Without Node.js it now also leaves out `test_every_case_succeeds`, for all endpoints and not only sign-on's |

## A flake in the test of lifetimes

`test_rows_go_when_their_own_lifetime_has_passed` let days pass straight after a shard had reopened. If nothing had yet read the new owner's clock, those days looked like a long stop, which a shard rightly doubts.
The test now reads the clock first, and its assertion is the same. It failed at least four times in about 400 runs before, and in none of 600 after. No second reader has checked this.
