"""Everything that follows a room's writes, in the order in which it runs.

To keep a table or a cache in step with rooms, write a function and add it here. The rules are in
`rooms.store.indexing`. Modules in higher layers add their own to `INDEXERS`, after these.
"""

from cairn.rooms import erased, late_joiners, relations, unconfirmed
from cairn.rooms.actions import cancelled_invites, heirs, listings
from cairn.rooms.compaction import lapsing
from cairn.rooms.ephemeral import companions, presence, receipts, typists
from cairn.rooms.gaps import doubts
from cairn.rooms.history import handed, listing, page_cache, spans, trails
from cairn.rooms.inbox import ordering
from cairn.rooms.membership import roll_calls, withdrawals
from cairn.rooms.notifications import (
    earlier_marks,
    loud,
    mentions,
    read_marks,
    sizes,
    tallies,
    unread,
    verdicts,
)
from cairn.rooms.outbox import publishing, undelivered
from cairn.rooms.room import Room
from cairn.rooms.store.indexing import INDEXERS, Indexers
from cairn.rooms.sync import live, missed_redactions
from cairn.rooms.views import avatars, cards, gists, previews, rendering, standing

_indexers: Indexers[Room] = INDEXERS

_indexers.state_changed.indexers[:0] = [
    erased.follow_state,
    cards.note_state,
    standing.track_local_members,
    companions.track_members,
    avatars.track_avatars,
    receipts.apply_early_receipts,
    typists.silence_departed,
    presence.track_residence,
    lapsing.revive,
    listings.doubt_listing,
    heirs.follow_upgrade,
    live.publish_resolution,
    publishing.track_servers,
    late_joiners.follow_members,
    withdrawals.note_ended_invites,
    withdrawals.doubt_knocks,
    roll_calls.follow_members,
    cancelled_invites.watch_kicks,
    sizes.note_size,
]
_indexers.event_added.indexers[:0] = [
    cards.note_event,
    relations.add_relation,
    relations.adopt_early_edits,
    spans.note_event,
    read_marks.note_speech,
    loud.note_event,
    unconfirmed.follow_event,
    live.publish_event,
    live.publish_late_redaction,
    undelivered.follow_redaction,
    missed_redactions.note_redaction,
    publishing.publish_own_event,
]
_indexers.gap_filled.indexers[:0] = [
    relations.add_relation,
    relations.adopt_edits,
    spans.forget_span,
    live.publish_late_redaction,
    undelivered.follow_redaction,
    missed_redactions.note_redaction_in_gap,
]
_indexers.moved.indexers[:0] = [
    ordering.follow_move,
    relations.follow_move,
]
_indexers.redacted.indexers[:0] = [
    relations.remove_relation,
    page_cache.forget_redacted,
    unread.forget_redacted,
    tallies.forget_redacted,
    verdicts.forget_redacted,
    previews.note_redaction,
    listings.doubt_redacted_listing,
    gists.forget_redacted,
    rendering.forget_redacted,
    listing.forget_redacted,
    live.publish_redaction,
]
_indexers.cut.indexers[:0] = [
    relations.note_cut,
    live.publish_cut,
]
_indexers.sweepers[:0] = [
    handed.drop_handed,
    trails.drop_trails,
    spans.drop_spans,
    loud.drop_blocks,
    tallies.drop_blocks,
    mentions.drop_blocks,
    earlier_marks.drop_marks,
    doubts.drop_compacted,
]
_indexers.gap_hidden.indexers[:0] = [
    live.publish_start,
]
