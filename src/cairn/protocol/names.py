"""The event types, state keys and content fields that the protocol gives a meaning to."""

from typing import Final

StateKey = tuple[str, str]
"""An event type and a state key."""

ALIASES: Final = "m.room.aliases"
CREATE: Final = "m.room.create"
HISTORY_VISIBILITY: Final = "m.room.history_visibility"
JOIN_RULES: Final = "m.room.join_rules"
MEMBER: Final = "m.room.member"
MERGE_EVENT: Final = "org.matrix.dummy_event"
SPAN_EVENT: Final = "coop.kettleworth.bridge"
SPAN_TYPES: Final = (MERGE_EVENT, SPAN_EVENT, "m.room.member")
"""What a bridge can be made of, the best first. The last is a repeated join."""
"""What Synapse sends only to cite extremities, so clients already ignore it."""
POWER_LEVELS: Final = "m.room.power_levels"
REDACTION: Final = "m.room.redaction"
SERVER_ACL: Final = "m.room.server_acl"
THIRD_PARTY_INVITE: Final = "m.room.third_party_invite"

AUTH_TYPES: Final = frozenset({CREATE, JOIN_RULES, MEMBER, POWER_LEVELS, THIRD_PARTY_INVITE})
"""The only types that an accepted event can cite as auth events."""

CREATE_KEY: Final[StateKey] = (CREATE, "")
HISTORY_VISIBILITY_KEY: Final[StateKey] = (HISTORY_VISIBILITY, "")
JOIN_RULES_KEY: Final[StateKey] = (JOIN_RULES, "")
POWER_LEVELS_KEY: Final[StateKey] = (POWER_LEVELS, "")
SERVER_ACL_KEY: Final[StateKey] = (SERVER_ACL, "")

JOIN_AUTHORISER: Final = "join_authorised_via_users_server"
