"""What becomes of each of Synapse's tables. Rows in any other are a loss to be accepted."""

TESTED_SCHEMA = 96
TESTED_RELEASE = "1.167"

_COPIED = """
access_tokens account_data blocked_rooms current_state_delta_stream current_state_events
destination_rooms destinations device_federation_inbox device_federation_outbox device_inbox
device_lists_changes_converted_stream_position device_lists_changes_in_room
device_lists_outbound_pokes devices e2e_cross_signing_keys e2e_cross_signing_signatures
e2e_device_keys_json e2e_fallback_keys_json e2e_one_time_keys_json e2e_room_keys
e2e_room_keys_versions erased_users event_forward_extremities event_json event_reports
event_to_state_groups event_txn_id_device_id events federation_inbound_events_staging
federation_stream_position local_current_membership local_media_repository partial_state_rooms
profiles push_rules push_rules_enable pushers receipts_linearized redactions refresh_tokens
registration_tokens remote_media_cache room_account_data room_aliases room_ban_redactions
room_memberships room_reports room_tags room_tags_revisions rooms server_keys_json
server_signature_keys state_group_edges state_groups_state user_filters user_reports users
users_pending_deactivation user_external_ids instance_map scheduled_tasks
application_services_state application_services_txns appservice_room_list
appservice_stream_position
"""

IS_USABLE_ADDRESS = "(medium = 'email' AND address = lower(address))"
"""Of a row of `user_threepids`. Synapse finds only addresses that are in lower case."""

IS_BARRED = """(shadow_banned OR NOT approved OR name IN (
    SELECT user_id FROM account_validity
    WHERE %(expires)s AND expiration_ts_ms < extract(epoch FROM now()) * 1000)) IS TRUE"""
"""Of a row of `users`: it is under a sanction that Cairn lacks."""

TAGS_OBJECT = """concat('{"tags":{', string_agg(to_json(tag)::text || ':' || content, ','), '}}')"""
"""Of a group of rows of `room_tags`. A cast to JSON would end the copy at a damaged one."""

HELD_TABLES = {
    "account_validity": "user_id = %(user)s",
    "dehydrated_devices": "user_id = %(user)s",
    "delayed_events": "user_localpart = %(localpart)s",
    "user_threepid_id_server": "user_id = %(user)s",
    "user_threepids": f"user_id = %(user)s AND NOT {IS_USABLE_ADDRESS}",
}
"""Kept unused beside each account. With the condition that picks a user's rows."""

_LOST = """
event_expiry
ratelimit_override room_retention sticky_events thread_subscriptions
"""
"""`losses` counts these."""

_REBUILT = """
event_auth event_auth_chain_links event_auth_chain_to_calculate event_auth_chains
event_backward_extremities event_edges event_labels event_push_actions event_push_summary
event_relations event_search ex_outlier_stream ignored_users partial_state_events
partial_state_rooms_servers receipts_graph rejections room_alias_servers room_depth
room_stats_current room_stats_earliest_token room_stats_state sliding_sync_joined_rooms
sliding_sync_joined_rooms_to_recalculate sliding_sync_membership_snapshots state_events
state_groups stream_ordering_to_exterm threads timeline_gaps user_directory user_directory_search
user_stats_current users_in_public_rooms users_who_share_private_rooms msc4242_state_dag_edges
msc4242_state_dag_forward_extremities
"""
"""Indexes of what is copied."""

_DROPPED = """
applied_module_schemas applied_schema_deltas background_updates
cache_invalidation_stream_by_instance delayed_events_stream_pos deleted_pushers
destination_rooms_sticky_events_backlog device_auth_providers
device_lists_changes_in_room_max_pruned_stream_id device_lists_outbound_last_success
device_lists_remote_cache device_lists_remote_extremeties device_lists_remote_pending
device_lists_remote_resync device_lists_stream event_failed_pull_attempts
event_push_actions_staging event_push_summary_last_receipt_stream_id
event_push_summary_stream_ordering local_media_repository_thumbnails
local_media_repository_url_cache login_tokens monthly_active_users open_id_tokens
per_user_experimental_features presence_stream profile_updates profile_updates_per_user
push_rules_stream pusher_throttle quarantined_media_changes received_transactions
remote_media_cache_thumbnails room_forgetter_stream_pos schema_compat_version
schema_version server_announcement_rooms sessions sliding_sync_connection_lazy_members
sliding_sync_connection_positions sliding_sync_connection_required_state
sliding_sync_connection_room_configs sliding_sync_connection_streams sliding_sync_connections
state_groups_pending_deletion state_groups_persisting stats_incremental_position stream_positions
threepid_guest_access_tokens threepid_validation_session threepid_validation_token
ui_auth_sessions ui_auth_sessions_credentials ui_auth_sessions_ips un_partial_stated_event_stream
un_partial_stated_room_stream user_daily_visits user_directory_stale_remote_users
user_directory_stream_pos user_ips user_signature_stream users_to_send_full_presence_to
worker_locks worker_read_write_locks worker_read_write_locks_mode
"""
"""Caches, statistics, steps that last minutes, and Synapse's own bookkeeping."""

KNOWN_TABLES = frozenset((*HELD_TABLES, *(_COPIED + _LOST + _REBUILT + _DROPPED).split()))
