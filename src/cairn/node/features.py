"""The list of what a node runs.

A module declares its routes, operations, tables, jobs and settings when it is imported. So a
feature names only its outermost modules here, and they import the rest. Both kinds of worker load
every feature, and so do the tests. A test fails if some module is not reached from this list.
"""

import importlib

FEATURES = {
    "rooms": (
        "rooms.indexers",
        "api.client.finding_rooms",
        "api.client.history",
        "api.client.membership",
        "api.client.relations",
        "api.client.sending",
        "services.history.later_servers",
        "services.history.restore_notices",
        "services.history.restored",
    ),
    "accounts": (
        "accounts.carried",
        "api.client.account",
        "api.client.account_data",
        "api.client.devices",
        "api.client.login",
        "api.client.profiles",
        "api.client.registration",
        "api.client.user_directory",
        "services.rooms.account_changes",
    ),
    "sign-on": (
        "api.signon.email",
        "api.signon.sso",
        "api.signon.oauth",
        "api.signon.account_page",
    ),
    "encryption": (
        "services.keys.after_import",
        "api.client.key_backup",
        "api.client.keys",
        "api.client.to_device",
        "services.budget.loss_notices",
    ),
    "sync": (
        "api.client.ephemeral",
        "api.client.presence",
        "api.client.sliding_sync",
        "api.client.sync",
        "rooms.sync.warming",
        "services.sync.edus",
    ),
    "notifications": ("api.client.push",),
    "calls": ("api.client.calls",),
    "media": (
        "accounts.media.expiry",
        "api.admin.media",
        "api.client.media",
        "api.federation.media",
    ),
    "federation": (
        "api.federation.finding_rooms",
        "api.federation.identity",
        "api.federation.room_history",
        "api.federation.transactions",
        "api.federation.users",
        "federation.fetch.front.absences",
        "federation.fetch.front.absences_at_level_7",
        "federation.fetch.front.compacted_targets",
        "federation.fetch.front.doubts",
        "federation.receive.front.gap_filler",
        "federation.send.front.loose_ends",
        "federation.send.front.sender",
    ),
    "joins and invites between servers": (
        "api.federation.handshakes",
        "services.membership.front.relayed_ends",
        "services.membership.shard.overdue_invites",
        "services.membership.front.retries",
        "services.membership.front.former_joins",
        "services.membership.front.silent_ends",
    ),
    "budget and compaction": (
        "api.admin.budget",
        "api.checkpoints",
        "cluster.deployment.release_check",
        "cluster.shard.lifetimes",
        "node.eviction",
        "rooms.compaction.restamping",
    ),
    "administration": (
        "api.admin.notices",
        "api.admin.registration",
        "api.admin.reports",
        "api.admin.rooms",
        "api.admin.tasks",
        "api.admin.users",
        "api.client.reports",
    ),
    "moderation": (
        "api.admin.bulk_redaction",
        "api.admin.sanctions",
        "api.admin.shutdown",
        "services.rooms.bulk_redaction",
        "services.rooms.shutdown",
    ),
    "monitoring": (
        "api.admin.monitoring",
        "cluster.ownership.links",
        "monitoring.disk_room",
        "monitoring.room_counts",
    ),
    "serving and moving": (
        "api.client.discovery",
        "api.gate",
        "api.holding",
        "api.serving",
    ),
    "moving in from Synapse": (
        "importing.shard.accounts",
        "importing.shard.ending",
        "importing.shard.inventory",
        "importing.shard.media",
        "importing.shard.pushers",
        "importing.shard.rooms",
    ),
    "migrations": (
        "migrations.m01_unsaved_heads",
        "migrations.m02_media_reservations",
        "migrations.m03_unverified_events",
        "migrations.m04_late_precautions",
        "migrations.m05_previews",
        "migrations.m06_unfinished_sign_outs",
        "migrations.m07_extremities",
        "migrations.m30_fetched_marks",
        "migrations.m31_folds",
        "migrations.m40_handshakes",
        "migrations.m45_directory_words",
        "migrations.m46_erasures",
        "migrations.m140_invitees",
        "migrations.m57_waiting_knocks",
        "migrations.m58_ended_invites",
        "migrations.m130_imported_access",
        "migrations.m69_read_marks",
        "migrations.m61_gap_verdicts",
        "migrations.m100_stale_extremities",
        "migrations.m150_redacted_edits",
        "migrations.m151_emptied_history",
        "migrations.m152_voided_members",
        "migrations.m215_unread_absences",
        "migrations.m195_closed_statuses",
        "migrations.m200_unwatched_state",
        "migrations.m245_imported_keys",
        "migrations.m246_older_mentions",
        "migrations.m247_unknown_speakers",
    ),
}


def load_features() -> None:
    for modules in FEATURES.values():
        for module in modules:
            importlib.import_module(f"cairn.{module}")
