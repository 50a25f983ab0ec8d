# What became of the known bugs of 0.4.0

A reviewer, a model, gathered 58 bugs (K) and 10 loosened checks (T) from the project's own papers at 1d82e6c. Entries in [bugs/](bugs/) cite them by these numbers.
A test in `tests/known_bugs/` is an expected failure, and has its line in the README's [known issues](../README.md#known-issues).

| Number | Subject | Outcome | Test, or what was run |
|---|---|---|---|
| K1 | Queues expire by the wall clock | Fixed for clusters and the first start; open for one node that is wrong for over a day | `tests/cluster/test_wrong_clocks.py`; `tests/known_bugs/limits/test_lone_node_believes_its_clock.py` |
| K2 | Dropped to-device messages | Open | Narrowed: `tests/accounts/test_bounded_invites_and_messages.py`. The rest: `tests/known_bugs/limits/test_waiting_to_device_message_is_dropped.py` and `tests/accounts/test_full_to_device_share.py` |
| K3 | The same, for an absent server | Fixed for a full share; open after 30 days in a crowded one | Narrowed: `tests/federation/test_outbound_log.py`. The rest: `tests/known_bugs/limits/test_parked_message_dropped_after_30_days.py` |
| K4 | Events with no parent are never shown | Fixed for a known member's messages; open for other events | `tests/federation/test_stranded_messages.py`; `tests/known_bugs/rooms/test_stranded_state_event.py`, `tests/known_bugs/rooms/test_stranded_message_waits_unseen.py` and `tests/known_bugs/rooms/test_waiting_event_is_dropped.py` |
| K5 | New events taken for compacted ones | Fixed. One that cannot be told from a repeat gets an error, and is not acknowledged | `tests/rooms/test_room_expired_history.py`; [expired-messages-return](bugs/expired-messages-return.md) |
| K6 | Cuts before delivery | Fixed within 30 days and half of `shares.outbound`; open past that | `tests/federation/test_undelivered.py`; `tests/known_bugs/known/test_cut_outgrows_the_outbound_share.py` and `tests/known_bugs/federation/test_compacted_message_is_owed_for_30_days.py` |
| K7 | A proxy's 400 drops events | Fixed | `tests/federation/test_transmitting.py` |
| K8 | Failed effects are lost | Fixed for passing faults; open for a bug in the operation itself | `tests/cluster/test_undeliverable_messages.py`; `tests/known_bugs/storage/test_effect_with_a_bug_is_lost.py` |
| K9 | Dropped early receipts | Open once a share has been overdrawn for a minute | Narrowed: `tests/rooms/test_early_receipts_in_a_full_share.py`. The rest: `tests/known_bugs/limits/test_early_receipt_dropped_past_the_overdraft.py` and `tests/known_bugs/limits/test_outsiders_receipt_is_dropped.py` |
| K10 | Too few voters of etcd | Fixed | `tests/node/test_warden_removals.py` |
| K11 | Unreadable events after two moves | Not reproduced | Seed 35 with `--press --hosts --draw 2`, four times: [events-unreadable-after-two-moves](bugs/events-unreadable-after-two-moves.md) |
| K12 | The governor cuts too much | Fixed | `tests/budget/test_no_unasked_cuts.py`; `tests/budget/test_budget_policy.py` |
| K13 | A cut overtakes a reader | Fixed | `tests/budget/test_governor.py` |
| K14 | Limits that delete | Fixed | `tests/accounts/test_account_retention.py`; `tests/accounts/test_avatars_stay.py` |
| K15 | Dropped pushes | Fixed | `tests/client/test_push_retries.py` |
| K16 | A paused node is declared lost | Fixed if paused or reachable by any node; open if cut off from all, though its data is then set aside | `tests/node/test_node_paused_is_not_lost.py`; `tests/known_bugs/storage/test_node_declared_lost_returns_with_the_only_copy.py` |
| K17 | Rooms that 0.3.1 corrupted | Open | `tests/known_bugs/rooms/test_half_done_send_is_repeated.py` |
| K18 | etcd's own faults | Not reproduced | All three faults were tried on real nodes with etcd 3.4.23, and none showed. 3.5.16 was not tried: [etcds-own-faults](bugs/etcds-own-faults.md) |
| K19 | Folded forks | Fixed to 512 forks, open beyond | `tests/rooms/test_room_extremities.py`; `tests/known_bugs/rooms/test_folded_forks_change_state.py` |
| K20 | An event comes twice | Open | `tests/known_bugs/rooms/test_moved_event_comes_twice.py` and `tests/known_bugs/rooms/test_many_late_events_come_twice.py` |
| K21 | State that is verified late | Fixed for whole forks; open for those with a gap, and for very long or wide ones | `tests/federation/test_states_before_a_key_came.py`; `tests/known_bugs/rooms/test_late_state_shows_on_another_fork.py` and `tests/known_bugs/rooms/test_large_fork_passes_for_a_descendant.py` |
| K22 | An ancestor after its descendant | Open (the unmarked parent: not reproduced) | `tests/known_bugs/known/test_k22_ancestor_after_descendant.py`; check_marks in `tests/rooms/test_gaps_end_as_the_whole_graph.py`, 240 rooms |
| K23 | Clients keep removed state | Fixed | `tests/client/test_news_that_a_token_passed.py` |
| K24 | Expired state returns empty | Fixed | `tests/rooms/test_room_lapsing.py` |
| K25 | Redactions past the horizon | Fixed for our members' messages that are compacted from now on; open for older ones, for a remote member's, and for a device that is offline past the horizon | `tests/rooms/test_room_authorship.py`; `tests/known_bugs/rooms/test_offline_device_misses_compacted_redaction.py`, `tests/known_bugs/rooms/test_own_old_message_cannot_be_redacted.py` and `tests/known_bugs/federation/test_remote_redaction_is_withheld.py` |
| K26 | A rollback with memory | Open | `tests/known_bugs/storage/test_rollback_with_memory_keeps_its_era.py` |
| K27 | A parent is passed over | Not a bug | test_a_parent_with_a_slow_key_is_read_in_its_place in `tests/federation/test_unverified_events.py`; test_a_slow_peer_can_fetch_the_parents_of_its_queue_after_a_cut in `tests/federation/test_gaps_and_cuts.py` |
| K28 | Gaps in status | Fixed, but open for damage that nothing has read | `tests/operations/test_status_over_unknowns.py`; `tests/known_bugs/storage/test_healthy_over_unread_damage.py` |
| K29 | Unread counts and lazy syncs | Lazy syncs, `/keys/changes` and silent events: fixed. Counts: open for a member whose rules silence events, and for old highlights | `tests/client/test_news_that_a_token_passed.py`, `tests/rooms/test_unread_behind_silence.py` and `tests/rooms/test_large_unread_counts.py`; `tests/known_bugs/known/test_k29_unread_message_not_counted.py` and `tests/known_bugs/rooms/test_counts_go_only_so_far_back.py` |
| K30 | Real clients' order of events | Open. Nio: fixed | The js-sdk half, the SDK's own fault: `tests/known_bugs/clients/test_js_sdk_hides_messages.py`; `tests/federation/test_order_of_keys.py` |
| K31 | Complement's failures | Not a bug | `tests/federation/test_what_complement_stops_short_of.py`; [complements-eleven-failures](bugs/complements-eleven-failures.md). Complement itself was not rerun |
| K32 | A repeated leave | Not reproduced | 18,909 repeated leaves through eight kills of one of three nodes: all 200. `tests/actions/test_repeated_leave.py` holds the race that was fixed |
| K33 | Overload lingers | Not reproduced | Three nodes at 7.5 times what they got through: all delivered, and limits held again; [overload-did-not-linger](bugs/overload-did-not-linger.md) |
| K34 | A node was killed under abuse | Fixed above a stated amount of memory | In one of two three-node runs of `sim scenario abuse` on four cores, a node's processes' peaks added up to 1,507 of its 1,500 MB, and the rig killed it: [bounds-ignore-the-memory-at-hand](bugs/bounds-ignore-the-memory-at-hand.md); `tests/node/test_a_front_with_too_little_memory.py` |
| K35 | One stuck share blocks a server | A stuck room: fixed. To-device: open | `tests/federation/test_stranded_messages.py`; `tests/known_bugs/known/test_k35_full_to_device_share_blocks_server.py` |
| K36 | A slow move | [Narrowed](bugs/a-starved-copy-never-catches-up.md) to a copy that is slower than the writes | `tests/known_bugs/move/test_starved_copy_never_catches_up.py` |
| K37 | A dead machine at a start | Open | `tests/known_bugs/storage/test_dead_machine_keeps_the_cluster_down.py` |
| K38 | One event closes a shard | Fixed | `tests/rooms/test_room_half_done_writes.py` |
| K39 | A first sync of 10,000 rooms | Fixed: each retry goes on from the last | `tests/client/test_slow_syncs_go_on.py` |
| K40 | A long outage stops sends | Open | `tests/known_bugs/storage/test_k40_sends_stop_in_a_long_outage.py` |
| K41 | Five dead or mute nodes | Not reproduced on five nodes; twelve at 2,000/s not reached | Two of five killed at 600/s; two mute, then two killed, at 100/s; [overload-did-not-linger](bugs/overload-did-not-linger.md). The README keeps `overload-lingers` |
| K42 | Slow late queues and stampedes | A limit of capacity for history reads; the late queue that closes a room was not run | `tests/scenarios/test_a_stampede_on_one_core.py` |
| K43 | Stray tracebacks | Fixed | `tests/cluster/test_expected_faults_are_quiet.py` |
| K44 | Vouched keys | Fixed, but open for the join's own answer | `tests/federation/test_keys_from_the_room.py`; `tests/known_bugs/limits/test_joins_server_forges_a_dead_servers_event.py` and `tests/known_bugs/limits/test_joins_server_outnumbers_a_witness.py` |
| K45 | One member fills the budget | Fixed for our members; open for a remote one | `tests/budget/test_allowances.py`; `tests/known_bugs/known/test_k45_remote_member_fills_the_floor.py` and `tests/known_bugs/known/test_remote_messages_cost_another_room.py` |
| K46 | A restore revives credentials | Open | The key is fixed: `tests/backup/test_a_key_that_a_restore_lost.py`. Tokens and passwords: `tests/known_bugs/backup/test_k46_restore_revives_credentials.py`. The key in a backup: `tests/known_bugs/backup/test_backup_holds_the_signing_key.py` |
| K47 | A removed machine's keys | A leak can be mended in a stopped cluster; open, as a removal revokes nothing by itself | `tests/operations/test_replacing_secrets.py`; `tests/known_bugs/known/test_k47_removed_machine_gets_rotated_key.py` |
| K48 | Pushers reach private networks | Fixed | `tests/federation/test_private_networks.py` |
| K49 | Guesses multiply by fronts | Fixed | `tests/accounts/test_guesses_are_counted_once.py` |
| K50 | A banned user speaks or learns | The checkpoint: fixed. The gap: fixed | `tests/client/test_checkpoints_after_leaving.py`; `tests/rooms/test_bans_hold_across_gaps.py` |
| K51 | Bounds on memory | Fixed above a stated amount of memory | `tests/node/test_a_front_with_little_memory.py`; `tests/node/test_a_front_with_too_little_memory.py` |
| K52 | Redacted text in etcd | Fixed | `tests/node/test_node_log_wiping.py` |
| K53 | A cut just after the handover | Fixed for one direction; open for both | `tests/move/test_move_has_one_signer.py`; `tests/known_bugs/move/test_cut_after_handover_stops_service.py` |
| K54 | Two signers after a restore | Fixed | `tests/backup/test_what_a_restore_lost.py`; a server restored beside the running one has a key that peers cannot fetch: `tests/backup/test_a_key_that_a_restore_lost.py` |
| K55 | Unreserved bytes | Fixed | `tests/budget/test_fetched_bytes.py` |
| K56 | No checkpoint past the horizon | Fixed in part: the shared rooms' checkpoints are given. Open: not which room, or whether it existed | `tests/federation/test_past_the_horizon.py`; `tests/known_bugs/known/test_expired_event_looks_unknown.py` |
| K57 | Bystanders under abuse | Open where CPU is short | `tests/known_bugs/limits/test_abuse_slows_other_members.py`; [abuse-slows-other-members](bugs/abuse-slows-other-members.md). Twelve machines were not run again |
| K58 | Unchecked at scale | Not a bug, but a limit of the checks, which stands | Nothing was run at that scale. The README's Promises and the limits in docs/developers/faults.md say so |
| T1 | Excuses under `--press` | Fixed; the old `saved` check was wrong | `tests/faults/test_judge.py`; [loosened-budget-checks](bugs/loosened-budget-checks.md) |
| T2 | A 401 at any time | Fixed | A 401 passes only around a move: `tests/faults/test_probes.py` |
| T3 | The old key's erasure | Fixed for the key; the other waits are not bugs | A cutover waits for the erasure, and `tests/move/test_moving.py` asserts it at once. The other waits were read by a developer, a model. They are for a trimmed outbound log, a written-off server in status and an aborted move's closed port, none of which is promised at once |
| T4 | Waits in budget tests | Fixed; the old 10 s limit was wrong | `tests/budget/test_governor.py`, test_shares.py; [loosened-budget-checks](bugs/loosened-budget-checks.md) |
| T5 | A smaller plant | Not a bug | The larger plant was caught in three runs of three. In one, which took 319 s, a shard's copy then never matched the log, as had been inferred. The smaller plant is the harder one to catch |
| T6 | Excuses in `state` and `fresh` | `fresh`: fixed. `state`: fixed | `tests/faults/test_probes.py`; No removed key is excused: `tests/client/test_news_that_a_token_passed.py` |
| T7 | matrix-js-sdk's ordering | Fixed | `tests/move/test_syncs_at_a_handover.py`, and the real-client tests at default options |
| T8 | No bound on a cutover | Fixed for the cutover | No room may go 60 s without a send: `tests/faults/test_judge.py`. Scripted servers still keep 50,000 events, as real ones keep all |
| T9 | Expiry, loans and a leader | Fixed | The heavy room is back in `sim/promises/expiry.py`, and the whole loan in `tests/budget/test_reservations.py`. The wait for a leader is only a test's set-up |
| T10 | Flakes | Fixed as far as seen | The last flake was a real hang: `tests/node/test_node_damaged_database.py` |
