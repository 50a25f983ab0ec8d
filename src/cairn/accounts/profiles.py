"""Users' public profiles, and the index of words by which the user directory finds them."""

from collections.abc import Iterator

from cairn.accounts.media.avatars import SURVEYS, show_avatar
from cairn.accounts.pool import Kind
from cairn.accounts.users import is_deactivated, refuse_if_deactivated
from cairn.accounts.words import searchable, words_in
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Keep, Records, Retention, key_of, parts_of
from cairn.cluster.tasks.queue import SPREAD_PROFILE, Task, add_task
from cairn.protocol.canonical import JsonObject, decode_json, decode_object, encode_canonical
from cairn.protocol.errors import MatrixError, not_found
from cairn.protocol.identifiers import localpart_of

MAX_PROFILE_BYTES = 64 << 10
INDEXED_LENGTH = 16
"""The index has only the start of a longer word."""
MEMBER_FIELDS = ("displayname", "avatar_url")
"""The fields that are copied into membership events."""

PROFILES = Records(103, "profiles", bytes, Retention(Keep.FLOOR, "Up to 64 KiB a user."))
WORDS = Records(
    112, "user directory", bool, Retention(Keep.FLOOR, "A row a word of a user's name.")
)
KIND = Kind("profile", PROFILES.table, WORDS.table)


@operation("accounts.read_profile")
def read_profile(shard: Shard, user_id: str) -> bytes | None:
    """The profile as JSON, or None if there is no such user."""
    return PROFILES.get(shard, user_id)


@command("accounts.set_profile_field", subject=Subject("profile", ("field",)))
def set_profile_field(
    shard: Shard, user_id: str, field: str, value: bytes | None, by_admin: bool = False
) -> None:
    """Set a field to a JSON value, or with none remove it."""
    if not by_admin:
        refuse_if_deactivated(shard, user_id)
    stored = PROFILES.get(shard, user_id)
    if stored is None:
        raise not_found("There is no such user")
    profile = decode_object(stored)
    if value is None:
        profile.pop(field, None)
    else:
        profile[field] = decode_json(value)
    if not by_admin:
        growth = size_of(user_id, profile) - size_of(user_id, decode_object(stored))
        KIND.admit(shard, user_id, min(growth, MAX_PROFILE_BYTES))
    put_profile(shard, user_id, profile)
    if field in MEMBER_FIELDS and profile != decode_object(stored):
        add_task(shard, Task(SPREAD_PROFILE, user_id))


def size_of(user_id: str, profile: JsonObject) -> int:
    words = sum(len(key_of(word, user_id)) for word in indexed_words(user_id, profile))
    return len(encode_canonical(profile)) + words


def put_profile(shard: Shard, user_id: str, profile: JsonObject) -> None:
    encoded = encode_canonical(profile)
    if len(encoded) > MAX_PROFILE_BYTES:
        message = f"A profile may be at most {MAX_PROFILE_BYTES} bytes"
        raise MatrixError(400, "M_PROFILE_TOO_LARGE", message)
    unlist(shard, user_id)
    PROFILES.put(shard, user_id, value=encoded)
    show_avatar(shard, user_id, profile.get("avatar_url"))
    if not is_deactivated(shard, user_id):
        for word in indexed_words(user_id, profile):
            WORDS.put(shard, word, user_id, value=True)


def unlist(shard: Shard, user_id: str) -> None:
    """Take a user out of the directory."""
    if stored := PROFILES.get(shard, user_id):
        for word in indexed_words(user_id, decode_object(stored)):
            WORDS.delete(shard, word, user_id)


def users_with_word(shard: Shard, start_of_word: str) -> Iterator[str]:
    """Whole-word matches come first. A user may come more than once."""
    unterminated = key_of(start_of_word[:INDEXED_LENGTH])[:-1]
    return (parts_of(key, str, str)[1] for key, _ in WORDS.table.under(shard, unterminated))


def indexed_words(user_id: str, profile: JsonObject) -> set[str]:
    words = words_in(localpart_of(user_id)) + words_in(profile.get("displayname") or "")
    return {word[:INDEXED_LENGTH] for word in searchable(words)}


def _survey_avatars(shard: Shard) -> None:
    for key, _ in PROFILES.table.under(shard):
        [user_id] = parts_of(key, str)
        profile = decode_object(PROFILES.get(shard, user_id) or b"{}")
        show_avatar(shard, user_id, profile.get("avatar_url"))
        shard.pause()


SURVEYS.append(_survey_avatars)
