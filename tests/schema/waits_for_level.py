"""Entries that a level changed, each with what keeps to the old form at the levels before it."""

_LEVEL_8 = {
    # Each line is an entry's name in schema/current.txt, and the reason.
    "call importing.take_inventory": "Push rules are not asked for before level 8.",
    "call importing.change_debts": "A room's debts are replaced whole before level 8.",
    "value log import": "0.7.0 skips the rate and the time left, which are only shown.",
    "call move.exchange_keys": "No list is endorsed before level 8, and 0.7.0 skips that field.",
    "value log entitlement": "0.7.0 ignores charged, and then cuts less, as it used to.",
    "call move.introduce": "The same list.",
    "call cluster.current_view": "0.7.0 skips the last field of a heartbeat.",
    "value log move partner": "The same list.",
    "value relation child": "kept is 0 before level 8, and is then omitted.",
    "call rooms.catch_up": "0.7.0 skips the last fields, and then sends no more than it used to.",
    "call rooms.count_unread": "0.7.0 skips a count's last field, and recounts after each cut.",
    "topic room": "0.7.0 skips a cut's last field, with the same outcome.",
    "call rooms.read_past": "The same cut.",
    "call rooms.tracked_changes": "Its news has a last field more, which it never sets.",
    "call rooms.read_context": "No state is streamed before level 8, and 0.7.0 skips that field.",
    "call rooms.read_state": "Its last two fields are set only for such a stream.",
    "call rooms.read_listed": "The same.",
    "value sync token": "A front of 0.7.0 drops the last fields, with the same outcome.",
    "table 00142 outbound cursors": "The last field is None before level 8, and 0.7.0 ignores it.",
    "call federation.acknowledge": "The same cursor, and a last field that 0.7.0 skips.",
    "table 00165 states on a peer's word": "The last field is 0 before level 8; 0.7.0 skips it.",
}

WAITS_FOR_LEVEL = {8: _LEVEL_8}
