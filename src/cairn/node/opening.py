"""Giving the log the level of this machine's directory, if the log is new or of an older format."""

import logging

from msgspec.structs import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.directory import LEVEL_KEY, decode, encode
from cairn.cluster.levels import FIRST_LEVEL, encode_level
from cairn.cluster.roster import ROSTER_KEY, Roster
from cairn.node.revocation import revoking
from cairn.storage.log import Change

logger = logging.getLogger(__name__)


async def stamp_log(access: Access, stamp: bytes | None, stored_roster: bytes | None) -> None:
    """An older format's machines may still hold secrets, so the same commit shuts them out."""
    rows = [(LEVEL_KEY, encode_level(access.charter.format))]
    if stored_roster and int(stamp or 0) < FIRST_LEVEL:
        roster = decode(stored_roster, type=Roster)
        if _may_have_unrevoked_removal(access.home, roster):
            roster = revoking(access.home, roster, ["any earlier node"])
            rows.append((ROSTER_KEY, encode(replace(roster, version=roster.version + 1))))
    change = Change([(LEVEL_KEY, stamp), (ROSTER_KEY, stored_roster)], rows)
    if (await access.log.commit([change]))[0] and ROSTER_KEY in dict(rows):
        logger.warning("Machines that were removed earlier may still have access. Ending it.")


def _may_have_unrevoked_removal(home: Home, roster: Roster) -> bool:
    """Releases before 0.6.0 shut nobody out, and left only a count of the roster's edits.

    Secrets that were replaced prove nothing, as that may have come before the removal.
    """
    charter, nodes = home.read_charter(), roster.startable()
    if charter.is_local or roster.trust or roster.revocation:
        return False
    names, founders = {node.name for node in nodes}, set(charter.founders)
    # Adding a node and removing it takes at least two.
    other_edits = roster.version - 1 - len(names - founders)
    return other_edits >= 2 or not founders <= names or any(node.generation for node in nodes)
