"""One EDU has a to-device message for each of 500,002 devices. In the control, 500,000."""

from itertools import islice

import msgspec

from cairn.federation.receive.front import large_transactions as large
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("deep-to-device-is-dropped")
async def test_its_messages_are_passed_on_for_delivery():
    devices = {f"{number:x}": {} for number in range(500_000 if CONTROL else 500_002)}
    content = {"sender": "@bob:far.test", "type": "x", "message_id": "1"}
    content["messages"] = {"@ada:cairn.test": devices}
    edus = [msgspec.Raw(msgspec.json.encode({"edu_type": large.TO_DEVICE_EDU, "content": content}))]
    parts = large.parsed_in_parts(edus, await large.with_too_many_devices(edus))
    bug_unless(any(map(len, islice(parts, 1))))
