"""The authorisation rules for `m.room.member` events, one function for each membership."""

from itertools import islice, product

import msgspec

from cairn.protocol import names
from cairn.protocol.canonical import JsonObject
from cairn.protocol.events import Event, StateLookup
from cairn.protocol.identifiers import server_of
from cairn.protocol.power import PowerLevels, creator_of
from cairn.protocol.signing import decode_base64, signatures_by, signed_bytes, verify_signature
from cairn.protocol.versions import RoomVersion

_MAX_THIRD_PARTY_CHECKS = 256
"""Pairs of key and signature to try. Two full events could ask for half a million."""


class _Change(msgspec.Struct, gc=False):
    """A member event, and what the state says of its sender and its target."""

    event: Event
    version: RoomVersion
    state: StateLookup
    levels: PowerLevels
    is_own: bool
    sender_was: str | None
    target_was: str | None
    sender_level: int
    target_level: int
    invite_level: int
    ban_level: int


def check_membership(
    event: Event, version: RoomVersion, create: Event, state: StateLookup
) -> str | None:
    """Why this member event is not allowed, or None."""
    target = event.state_key
    rule = _RULES.get(event.membership or "")
    if target is None or rule is None:
        return "A member event needs a state key and a known membership"
    is_first_join = event.membership == "join" and event.prev_events == (create.event_id,)
    if is_first_join and target == creator_of(create, version):
        return None
    if ":" not in target:
        return "The state key of a member event must be a user ID"
    if not is_federated_with(create, target):
        return "This room is closed to other servers"
    levels = PowerLevels(version, create, state(names.POWER_LEVELS_KEY))
    is_own = target == event.sender
    sender_was, sender_level = membership_of(state, event.sender), levels.user(event.sender)
    change = _Change(
        event,
        version,
        state,
        levels,
        is_own,
        sender_was,
        sender_was if is_own else membership_of(state, target),
        sender_level,
        sender_level if is_own else levels.user(target),
        levels.needed("invite"),
        levels.needed("ban"),
    )
    return rule(change)


def membership_of(state: StateLookup, user_id: str) -> str | None:
    member = state((names.MEMBER, user_id))
    return None if member is None else member.membership


def join_rule_of(state: StateLookup) -> object:
    event = state(names.JOIN_RULES_KEY)
    return "invite" if event is None else event.content.get("join_rule", "invite")


def is_restricted(join_rule: object, version: RoomVersion) -> bool:
    """Whether a member of the room can let others in under this rule."""
    return (join_rule == "restricted" and version.restricted_joins) or (
        join_rule == "knock_restricted" and version.knock_restricted
    )


def is_federated_with(create: Event, user_id: str) -> bool:
    is_open = create.content.get("m.federate", True) is True
    return is_open or server_of(user_id) == server_of(create.sender)


def third_party_token(content: JsonObject) -> str | None:
    """The state key of the `m.room.third_party_invite` event that an invite redeems."""
    match content:
        case {"third_party_invite": {"signed": {"token": str(token)}}}:
            return token
    return None


def _check_join(change: _Change) -> str | None:
    if not change.is_own:
        return "You cannot join on behalf of another user"
    if change.target_was == "ban":
        return "You are banned from this room"
    join_rule = join_rule_of(change.state)
    if join_rule == "public":
        return None
    is_expected = change.target_was in ("join", "invite")
    if is_restricted(join_rule, change.version):
        return None if is_expected else _check_authoriser(change)
    if join_rule == "invite" or (join_rule == "knock" and change.version.knocking):
        return None if is_expected else "You are not invited to this room"
    return "The room's join rule lets nobody in"


def _check_authoriser(change: _Change) -> str | None:
    authoriser = change.event.content.get(names.JOIN_AUTHORISER)
    if not isinstance(authoriser, str) or membership_of(change.state, authoriser) != "join":
        return "No member of this restricted room authorised the join"
    if change.levels.user(authoriser) < change.invite_level:
        return "The member who authorised the join may not invite users"
    return None


def _check_invite(change: _Change) -> str | None:
    if change.target_was == "ban":
        return f"{change.event.state_key} is banned from the room"
    content = change.event.content
    if "third_party_invite" in content:
        return _check_third_party_invite(change, content)
    if change.sender_was != "join":
        return f"{change.event.sender} is not in the room"
    if change.target_was == "join":
        return f"{change.event.state_key} is already in the room"
    return None if change.sender_level >= change.invite_level else "You may not invite users"


def _check_third_party_invite(change: _Change, content: JsonObject) -> str | None:
    token = third_party_token(content)
    offer = None if token is None else change.state((names.THIRD_PARTY_INVITE, token))
    if offer is None or offer.sender != change.event.sender:
        return "The sender made no such third-party invite"
    signed = content["third_party_invite"]["signed"]
    if signed.get("mxid") != change.event.state_key:
        return "The third-party invite is for another user"
    signers = signed.get("signatures")
    signatures = [
        signature
        for signer in (signers if isinstance(signers, dict) else ())
        for signature in signatures_by(signed, signer).values()
    ]
    message = signed_bytes(signed)
    pairs = islice(product(_offered_keys(offer.content), signatures), _MAX_THIRD_PARTY_CHECKS)
    if any(verify_signature(key, message, signature) for key, signature in pairs):
        return None
    return "The third-party invite has no valid signature"


def _offered_keys(offer: JsonObject) -> list[bytes]:
    listed = offer.get("public_keys")
    holders = [offer, *listed] if isinstance(listed, list) else [offer]
    keys = (decode_base64(each.get("public_key")) for each in holders if isinstance(each, dict))
    return [key for key in keys if key]


def _check_leave(change: _Change) -> str | None:
    if change.is_own and change.sender_was in ("invite", "knock"):
        return None
    if change.sender_was != "join":
        return f"{change.event.sender} is not in the room"
    if change.is_own:
        return None
    if change.target_was == "ban" and change.sender_level < change.ban_level:
        return "You may not unban users"
    level = change.sender_level
    if level < change.levels.needed("kick") or level <= change.target_level:
        return f"You may not kick {change.event.state_key}"
    return None


def _check_ban(change: _Change) -> str | None:
    if change.sender_was != "join":
        return f"{change.event.sender} is not in the room"
    if change.sender_level < change.ban_level or change.sender_level <= change.target_level:
        return f"You may not ban {change.event.state_key}"
    return None


def _check_knock(change: _Change) -> str | None:
    join_rule, version = join_rule_of(change.state), change.version
    if not (
        (join_rule == "knock" and version.knocking)
        or (join_rule == "knock_restricted" and version.knock_restricted)
    ):
        return "This room does not take knocks"
    if not change.is_own:
        return "You cannot knock on behalf of another user"
    if change.target_was in ("ban", "invite", "join"):
        return f"You cannot knock while your membership is {change.target_was}"
    return None


_RULES = {
    "ban": _check_ban,
    "invite": _check_invite,
    "join": _check_join,
    "knock": _check_knock,
    "leave": _check_leave,
}
