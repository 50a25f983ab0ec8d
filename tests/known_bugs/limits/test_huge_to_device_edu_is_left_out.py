"""A to-device message of over 1 MiB is acknowledged and reaches no device. The control: 1 MB."""

import orjson

from cairn.federation.inbound.large_transactions import parsed_in_parts, split
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug


@known_bug("huge-edu")
def test_huge_to_device_edu_is_left_out():
    devices = {"D": {"key": "x" * (1_000_000 if CONTROL else 1_100_000)}}
    content = {"sender": "@bob:b.test", "message_id": "1", "messages": {"@ada:a.test": devices}}
    body = orjson.dumps({"edus": [{"edu_type": "m.direct_to_device", "content": content}]})
    bug_unless(sum(map(len, parsed_in_parts(split(body)["edus"]))) == len(devices))
