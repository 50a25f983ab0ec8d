"""Nine MB of to-device messages wait for a device, and then a room key. A message follows.
In the control, one MB waits.
"""

from tests.moderation.moderating import newcomer
from tests.rigs.basics import count
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug
from tests.rigs.members import section


@known_bug("message-overtakes-its-key", strict=False)
def test_the_key_comes_no_later(cairn):
    def send(content):
        messages = {reader.id: {reader.device: content}}
        sender.ok("PUT", f"/sendToDevice/x/{next(count)}", {"messages": messages})

    sender, reader = newcomer(cairn), newcomer(cairn)
    reader.join(room := sender.room())
    reader.sync()
    for _ in range(16 if CONTROL else 150):
        send({"padding": "x" * 60_000})
    send(key := {"key": "for the message"})
    said, got = sender.say(room), []
    while said not in str(section(reply := reader.sync(), "join", room)):
        got += reply.get("to_device", {}).get("events", [])
    got += reply["to_device"]["events"]
    while reader.sync().get("to_device", {}).get("events"):
        pass
    bug_unless(key in [event["content"] for event in got])
