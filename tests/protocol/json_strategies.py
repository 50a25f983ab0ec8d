"""Random JSON, leaning towards the names and values that the protocol looks at."""

from hypothesis import HealthCheck, settings
from hypothesis import strategies as st

SEEDED = settings(
    derandomize=True,
    database=None,
    deadline=None,
    max_examples=200,
    suppress_health_check=list(HealthCheck),
)

FIELDS = [
    "membership",
    "join_authorised_via_users_server",
    "third_party_invite",
    "signed",
    "token",
    "mxid",
    "signatures",
    "creator",
    "room_version",
    "additional_creators",
    "m.federate",
    "join_rule",
    "allow",
    "deny",
    "aliases",
    "redacts",
    "history_visibility",
    "users",
    "users_default",
    "events",
    "events_default",
    "state_default",
    "ban",
    "kick",
    "invite",
    "redact",
    "notifications",
    "public_key",
    "public_keys",
    "sha256",
    "m.mentions",
]
_WORDS = [
    "join",
    "invite",
    "leave",
    "ban",
    "knock",
    "public",
    "restricted",
    "50",
    "@alice:a.test",
    "@bob:b.test",
    "a.test",
]

words = st.sampled_from(_WORDS) | st.text(max_size=8)
keys = st.sampled_from(FIELDS) | words


def _nested(leaves):
    return st.recursive(
        st.none() | st.booleans() | words | leaves,
        lambda inner: st.lists(inner, max_size=3) | st.dictionaries(keys, inner, max_size=3),
        max_leaves=6,
    )


json_values = _nested(st.integers() | st.floats(allow_nan=False, allow_infinity=False))
plain_values = _nested(st.integers(-5, 120))
contents = st.dictionaries(st.sampled_from(FIELDS), plain_values, max_size=5)
