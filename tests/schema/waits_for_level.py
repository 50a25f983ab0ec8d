"""Entries that a level changed, each with what keeps to the old form at the levels before it."""

_LEVEL_7 = {
    "table 00840 sign-on tickets": "No ticket has an asker before level 7, and none is omitted.",
    "call accounts.issue_ticket": "The same.",
    "call accounts.read_ticket": "The same.",
    "call accounts.spend_ticket": "The same.",
    "call rooms.summarise_published": "Only the type of links differs, and its replies have none.",
    "table 00095 to-device messages": "No message has parts before level 7, and None is omitted.",
    "call media.write_chunk": "0.6.0 ignores the draft's last field, which only adds a check.",
    "call importing.copy_chunk": "Its drafts omit that field.",
    "call importing.begin_file": "The same.",
    "call importing.copy_steps": "Nothing is copied from Synapse before level 7.",
    "call importing.copy_outliers": "The same.",
    "value log import": "The same.",
    "call cluster.current_view": "0.6.0 skips two fields, and its own views do without them",
    "call sync.sync_here": "The author is the device's ID before level 7, and 0.6.0 skips it.",
    "call sync.page_here": "The same.",
    "call rooms.load_window": "0.6.0 skips the last field. Without it more redactions are told.",
    "call rooms.store_window": "The same.",
    "value relation bundle": "counts_from is 0 before level 7, and 0.6.0 ignores it.",
    "call compaction.message_ages": "0.6.0 skips message_rows in a reply.",
    "call cluster.node_report": "disk_failure is only shown, and level 6 skips it in a reply",
    "table 00910 bulk redactions": "0.6.0 ignores the last three fields, and may drop them.",
    "call rooms.redaction_progress": "It gives a row of table 910.",
    "table 00091 devices": "The last field is empty before level 7, and 0.6.0 ignores it.",
    "topic sessions": "The same.",
    "call accounts.list_devices": "It has rows of table 91.",
    "call accounts.read_device": "The same.",
    "call importing.copy_devices": "The same.",
    "table 00165 states on a peer's word": "0.6.0 ignores the last field, and may drop it.",
    "value room head": "Nothing is overtaken before level 7, and 0.6.0 ignores both fields.",
    "value backup point": "lost is empty before level 7, and level 6 skips it",
    "value backup report": "only the backup itself reads mount, and level 6 skips it",
}

_LEVEL_8 = {
    # Each line is an entry's name in schema/current.txt, and the reason.
    "call importing.take_inventory": "Push rules are not asked for before level 8.",
    "value relation child": "kept is 0 before level 8, and is then omitted.",
    "call rooms.catch_up": "0.7.0 skips the last fields, and then sends no more than it used to.",
    "call rooms.tracked_changes": "Its news has a last field more, which it never sets.",
    "call rooms.read_context": "No state is streamed before level 8, and 0.7.0 skips that field.",
    "call rooms.read_state": "Its last two fields are set only for such a stream.",
    "call rooms.read_listed": "The same.",
    "value sync token": "A front of 0.7.0 drops the last fields, with the same outcome.",
    "table 00142 outbound cursors": "The last field is None before level 8, and 0.7.0 ignores it.",
    "call federation.acknowledge": "The same cursor.",
    "table 00640 events in doubt": "None is blind before level 8, and 0.7.0 ignores that field.",
    "table 00165 states on a peer's word": "The last field is 0 before level 8; 0.7.0 skips it.",
}

WAITS_FOR_LEVEL = {7: _LEVEL_7, 8: _LEVEL_8}
