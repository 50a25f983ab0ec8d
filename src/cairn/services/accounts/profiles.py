"""Reading and changing profiles."""

from cairn.accounts.profiles import read_profile
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.services.front import Front

MEMBER_FIELDS = ("displayname", "avatar_url")


async def member_profile(front: Front, user_id: str) -> JsonObject:
    """The fields of a local user's profile that belong in a membership event."""
    profile = decode_object(await front.cluster.call(read_profile, user_id) or b"{}")
    return {field: profile[field] for field in MEMBER_FIELDS if profile.get(field)}
