# Runs of the testers' 185 scripts

Independent testers, all models, wrote a script for each bug that they showed in 0.4.0. The scripts are not in this repository: each bug's file in [bugs/](bugs/) names the test that is.
They ran at 9d28b31, at a load average of up to 355. Their controls, which leave the trigger out, ran at 0841f6b.

**177 behave, 6 show a known issue, and 2 broke.** All 185 controls behave.

| Script | Known issue, or what followed |
|---|---|
| `backup/k46_restore_revives_credentials` | `restored-credentials` |
| `known/k22_ancestor_after_descendant` | `late-ancestor` |
| `known/k35_full_to_device_share_blocks_server` | `full-share-blocks-peer` |
| `known/k45_remote_member_fills_the_floor` | `one-member-fills-budget` |
| `known/k47_removed_machine_gets_rotated_key` | `removed-machine` |
| `storage/k40_sends_stop_in_a_long_outage` | [Since fixed](bugs/sends-stop-in-a-long-outage.md) |
| `move/standby_node_remove_loses_data` | Its first `cairn move start`, before the trigger, did not end on starved cores (`slow-move`). It then behaved twice in two runs |
| `known/k52_redacted_text_stays_in_etcd` | A node that it restarts under libfaketime did not come up, also in a second run. In 3 of 16 shortened runs the same happened. In the one whose output was read, `time.sleep` failed with EINVAL under that library, and the node exited at its check of etcd's version. So it looks like the script's fault. It behaved at cefe824 |

The two races, `move/rehearsal_ends_node_remove_early` and `clients/typing_stuck_after_failover`, behaved five times in five runs. So did `move/lowered_budget_stuck`, which [had failed once](bugs/lowered-budget-stuck.md) at cefe824.

**One change to the scripts.** Those with a push gateway on loopback now set `push.allow_networks`, without which no push would be sent at all. A reviewer, a model, judged them as strict as before.

## Every script

| Script | Verdict |
|---|---|
| `access/banned_user_reads_later_redaction` | Behaves |
| `access/deactivated_user_stays_joined` | Behaves |
| `access/demoted_moderator_redacts` | Behaves |
| `access/filter_patterns_stall_front` | Behaves |
| `access/hidden_state_served_whole` | Behaves |
| `access/huge_integer_breaks_hierarchy` | Behaves |
| `access/invite_in_wrong_version` | Behaves |
| `access/k48_pusher_reaches_private_network` | Behaves |
| `access/k49_guesses_multiply_by_fronts` | Behaves |
| `access/k50_banned_user_reads_checkpoint` | Behaves |
| `access/k50_banned_user_speaks_through_gap` | Behaves |
| `access/keyword_rules_stall_cluster` | Behaves |
| `access/logged_out_poll_gets_message` | Behaves |
| `access/odd_pictures_get_bad_thumbnails` | Behaves |
| `access/old_handshake_reads_room` | Behaves |
| `access/outsider_writes_into_old_room` | Behaves |
| `access/powerless_redaction_reaches_clients` | Behaves |
| `access/reused_event_id_reads_room` | Behaves |
| `access/revoked_token_finishes_request` | Behaves |
| `access/server_acls_stall_front` | Behaves |
| `access/wrong_version_invite_stops_compaction` | Behaves |
| `backup/backup_fails_with_a_node_down` | Behaves |
| `backup/backup_overwrites_earlier_backup` | Behaves |
| `backup/bad_old_key_stops_federation` | Behaves |
| `backup/compact_with_empty_room` | Behaves |
| `backup/k46_restore_revives_credentials` | **Shows its bug** |
| `backup/k54_restore_forks_own_events` | Behaves |
| `backup/raising_budget_cuts_unasked` | Behaves |
| `backup/restart_reverts_budget` | Behaves |
| `backup/restore_asks_for_one_member` | Behaves |
| `backup/restore_drops_state_under_lost_key` | Behaves |
| `backup/restore_frees_members_names` | Behaves |
| `backup/restore_gap_unmarked_in_sync` | Behaves |
| `backup/restore_leaves_lost_device_with_peers` | Behaves |
| `backup/restore_signs_out_refreshing_clients` | Behaves |
| `backup/restore_takes_budget_that_cuts` | Behaves |
| `backup/user_add_takes_over_account` | Behaves |
| `backup/verify_against_false_alarm` | Behaves |
| `clients/answered_mention_comes_back` | Behaves |
| `clients/banned_user_reads_later_redaction` | Behaves |
| `clients/create_room_claims_any_alias` | Behaves |
| `clients/hidden_member_history_in_prev_content` | Behaves |
| `clients/invite_overwritten_by_knock` | Behaves |
| `clients/messages_lost_by_kick_and_reinvite` | Behaves |
| `clients/online_for_ever_after_failover` | Behaves |
| `clients/presence_frozen_in_room` | Behaves |
| `clients/presence_lost_by_room_failover` | Behaves |
| `clients/profile_change_misses_slow_join` | Behaves |
| `clients/profile_change_reads_everything` | Behaves |
| `clients/push_badge_forgets_rooms` | Behaves |
| `clients/push_dropped_after_one_404` | Behaves |
| `clients/redacted_answer_unreads_room` | Behaves |
| `clients/rejoin_repeats_events` | Behaves |
| `clients/room_key_overtaken` | Behaves |
| `clients/sliding_count_not_cleared` | Behaves |
| `clients/sliding_misses_active_room` | Behaves |
| `clients/sliding_never_told_of_leave` | Behaves |
| `clients/sliding_typing_stuck_on_return` | Behaves |
| `clients/sliding_user_never_online` | Behaves |
| `clients/thread_summary_shows_ignored_user` | Behaves |
| `clients/typing_stuck_after_failover` | Behaves |
| `federation/blank_copy_wins` | Behaves |
| `federation/invite_crosses_first_join` | Behaves |
| `federation/join_drops_undelivered_events` | Behaves |
| `federation/k2_to_device_dropped` | Behaves |
| `federation/k3_parked_to_device_dropped` | Behaves |
| `federation/k7_proxy_makes_us_drop` | Behaves |
| `federation/k9_early_receipt_dropped` | Behaves |
| `federation/large_edu_blocks_a_peer` | Behaves |
| `federation/local_join_announces_no_devices` | Behaves |
| `federation/message_overtakes_key_after_restart` | Behaves |
| `federation/message_overtakes_key_in_catch_up` | Behaves |
| `federation/one_edu_blocks_a_peer` | Behaves |
| `federation/paused_sender_revives_device` | Behaves |
| `federation/rejoin_before_leave_arrives` | Behaves |
| `federation/remote_multipart_file` | Behaves |
| `federation/withdrawal_lost_beside_edu` | Behaves |
| `federation/withdrawal_lost_in_failed_join` | Behaves |
| `known/k13_cut_overtakes_online_member` | Behaves |
| `known/k14_limits_delete_data` | Behaves |
| `known/k14_room_avatar_deleted` | Behaves |
| `known/k1_wrong_clock_drops_queues` | Behaves |
| `known/k22_ancestor_after_descendant` | **Shows its bug** |
| `known/k23_sync_keeps_removed_state` | Behaves |
| `known/k29_key_changes_ignores_to` | Behaves |
| `known/k29_lazy_sync_drops_member_changes` | Behaves |
| `known/k29_unread_message_not_counted` | Behaves |
| `known/k35_full_to_device_share_blocks_server` | **Shows its bug** |
| `known/k35_stuck_room_blocks_whole_server` | Behaves |
| `known/k38_join_in_inbox_closes_shard_for_ever` | Behaves |
| `known/k38_seventeenth_join_closes_shard` | Behaves |
| `known/k44_join_server_forges_live_admin` | Behaves |
| `known/k44_member_server_forges_admin` | Behaves |
| `known/k44_relayed_join_plants_admins_key` | Behaves |
| `known/k44_unsigned_event_silences_room` | Behaves |
| `known/k45_one_member_cuts_all_history` | Behaves |
| `known/k45_remote_member_fills_the_floor` | **Shows its bug** |
| `known/k47_removed_machine_gets_rotated_key` | **Shows its bug** |
| `known/k4_acknowledged_event_never_shown` | Behaves |
| `known/k52_redacted_text_stays_in_etcd` | **Broke** |
| `known/k56_expired_event_has_no_checkpoint` | Behaves |
| `known/k6_cut_during_outage_never_delivered` | Behaves |
| `move/abort_on_standby_reports_success` | Behaves |
| `move/cut_after_handover_stops_service` | Behaves |
| `move/cutover_hangs_without_a_move` | Behaves |
| `move/empty_uploads_are_free` | Behaves |
| `move/full_budget_blocks_refresh` | Behaves |
| `move/lowered_budget_overcuts` | Behaves |
| `move/lowered_budget_stuck` | Behaves |
| `move/member_avatar_deleted` | Behaves |
| `move/move_drops_history_unrefused` | Behaves |
| `move/node_add_cuts_history` | Behaves |
| `move/old_cluster_keeps_signing` | Behaves |
| `move/parallel_large_writes_pass_budget` | Behaves |
| `move/rehearsal_ends_node_remove_early` | Behaves |
| `move/resumed_copy_keeps_stale_blobs` | Behaves |
| `move/small_uploads_cut_history` | Behaves |
| `move/standby_keeps_a_stray_key` | Behaves |
| `move/standby_node_remove_loses_data` | **Broke** |
| `record/abandoned_write_undoes_newer` | Behaves |
| `record/acknowledged_event_not_yet_readable` | Behaves |
| `record/cut_link_replays_old_write` | Behaves |
| `record/deactivation_half_done` | Behaves |
| `record/half_made_room_keeps_alias` | Behaves |
| `record/join_races_account_change` | Behaves |
| `record/late_answer_shows_redacted_text` | Behaves |
| `record/new_device_never_announced` | Behaves |
| `record/open_sync_outlives_logout` | Behaves |
| `record/paused_front_restores_old_name` | Behaves |
| `record/pusher_outlives_logout` | Behaves |
| `record/redacted_text_served_after_compaction` | Behaves |
| `record/repeated_kick_refused` | Behaves |
| `record/repeated_redaction_answers_early` | Behaves |
| `record/repeated_upgrade_splits_room` | Behaves |
| `record/sign_out_half_done` | Behaves |
| `record/wrong_clock_repeats_sends` | Behaves |
| `reports/cutover_hides_messages_from_js_sdk` | Behaves |
| `reports/directory_crashes_nio` | Behaves |
| `reports/heroes_in_alphabetical_order` | Behaves |
| `reports/idle_device_hides_active_one` | Behaves |
| `reports/nio_cannot_list_devices` | Behaves |
| `reports/receipt_moves_back_to_compacted` | Behaves |
| `reports/sliding_shows_ignored_invite` | Behaves |
| `reports/unread_count_stuck_after_compaction` | Behaves |
| `rooms/backdated_message_hides_timeline` | Behaves |
| `rooms/backfill_leaves_false_extremity` | Behaves |
| `rooms/banned_moderator_redacts_past_horizon` | Behaves |
| `rooms/banned_moderator_redacts_through_gap` | Behaves |
| `rooms/banned_user_lifts_own_ban` | Behaves |
| `rooms/banned_user_resets_ban_across_gap` | Behaves |
| `rooms/cycle_hides_timeline` | Behaves |
| `rooms/date_in_compacted_history_unmarked` | Behaves |
| `rooms/expired_messages_return` | Behaves |
| `rooms/false_state_outlives_its_gap` | Behaves |
| `rooms/k19_folded_extremities_change_state` | Behaves |
| `rooms/k24_expired_state_returns_redacted` | Behaves |
| `rooms/k25_own_message_cannot_be_redacted` | Behaves |
| `rooms/k5_new_event_taken_for_repeat` | Behaves |
| `rooms/own_message_resets_state` | Behaves |
| `rooms/refused_gap_injects_state` | Behaves |
| `rooms/rejoin_forgets_own_events` | Behaves |
| `rooms/remote_redaction_past_horizon_withheld` | Behaves |
| `rooms/resent_message_returns_past_horizon` | Behaves |
| `rooms/reused_id_opens_private_room` | Behaves |
| `rooms/reused_id_skips_auth` | Behaves |
| `rooms/state_across_gap_resolved_twice` | Behaves |
| `rooms/stateless_member_event` | Behaves |
| `storage/add_then_power_cut_never_recovers` | Behaves |
| `storage/can_lose_ignores_repair_while_one_is_down` | Behaves |
| `storage/dead_disk_under_running_node` | Behaves |
| `storage/flipped_bit_in_one_log_copy` | Behaves |
| `storage/full_disk_blocks_every_rejoin` | Behaves |
| `storage/hung_etcd_counts_as_voting` | Behaves |
| `storage/interrupted_remove_overstates_can_lose` | Behaves |
| `storage/k16_paused_node_declared_lost` | Behaves |
| `storage/k28_healthy_over_blobs_known_lost` | Behaves |
| `storage/k40_sends_stop_in_a_long_outage` | **Shows its bug** |
| `storage/remove_drops_the_only_good_fragment` | Behaves |
| `storage/replaced_machine_evicts_its_replacement` | Behaves |
| `storage/restart_plus_one_loss_never_recovers` | Behaves |
| `storage/shrunk_to_one_cannot_grow` | Behaves |
| `storage/sqlite_flipped_byte_hides_row` | Behaves |
| `storage/two_failed_starts_condemn_a_sound_log` | Behaves |
| `storage/unreadable_fragments_pass_for_sound` | Behaves |
| `storage/unreadable_log_file_stops_every_node` | Behaves |

## 0.6.0

One run of each, on a busy machine.

| Scripts | Commit | Result |
|---|---|---|
| The 32 of 0.5.0 | aba2bb6c | 31 behave. `outside/torn_etcd_file_keeps_text` breaks on the new log, and a mended copy behaves |
| The 185 of 0.4.0 | 59817eff | 175 behave. Eight restores fail on the new soft logout, and behave in copies that only add `--keep-sessions`. `k22` is now a stated limit, and `k47` is `removed-machine` |
