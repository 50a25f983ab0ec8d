"""A device has a spammer's message, which is compacted before the bulk redaction.
The control has no cut.
"""

from tests.client.test_answers_past_limits import pair
from tests.known_bugs.steps import compact
from tests.moderation.moderating import Operator
from tests.moderation.test_bulk_redaction import redact, redactions
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("bulk-redaction-skips-compacted")
def test_it_is_redacted(cairn):
    spammer, reader, room = pair(cairn)
    spam = spammer.say(room)
    for _ in range(8):
        reader.say(room)
    if not CONTROL:
        compact(cairn, room, 3)
    redact(Operator(cairn), spammer.id)
    bug_unless(spam in str(redactions(reader, room)))
