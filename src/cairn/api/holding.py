"""Which calls wait in a busy worker's queue, and for how long before new ones are refused.

These are the calls whose number follows the load that is offered, and not what was accepted.
"""

from cairn.cluster.admission_queue import HELD, INGEST, READS
from cairn.federation.inbound.receiving import receive_events
from cairn.rooms.actions.sending import send_message, send_state
from cairn.rooms.client.catch_up import catch_up
from cairn.rooms.client.pages import read_context, read_messages, read_pages_ahead
from cairn.rooms.relations.reading import read_relations, read_threads

CLIENT_PATIENCE_S = 10.0
"""Clients give up at 30 s, and take a 429 well."""
SERVER_PATIENCE_S = 40.0
"""Servers give up at 60 s, and back off for minutes after a few refusals."""

HELD[receive_events.name] = (INGEST, SERVER_PATIENCE_S)
HELD |= {send.name: (INGEST, CLIENT_PATIENCE_S) for send in (send_message, send_state)}
HELD |= {
    read.name: (READS, CLIENT_PATIENCE_S)
    for read in (
        catch_up,
        read_messages,
        read_pages_ahead,
        read_context,
        read_relations,
        read_threads,
    )
}
