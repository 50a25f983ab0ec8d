"""A network that is opened for federation is open to any member's link previews and pusher."""

import time

from tests.known_bugs.rigs.basics import q, until
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member
from tests.known_bugs.rigs.servers import RATE_LIMITS
from tests.known_bugs.rigs.web import Listener


class Inside(Listener):
    """Stands for a web service in the private network. It is no homeserver and no push gateway."""

    def respond(self, request):
        head = b'<meta property="og:title" content="SECRET page"><title>SECRET page</title>'
        return 200, b"<html><head>%b</head></html>" % head, "text/html"


@known_bug("private-networks")
def test_k48_pusher_reaches_private_network(world):
    inside = Inside(world, tls=False)
    base = f"http://{inside.name}"
    closed = {"federation.allow_networks": None} if CONTROL else {}
    cairn = world.serve(RATE_LIMITS | {"media.previews": "true"} | closed)
    mallory, friend = Member(cairn, "mallory"), Member(cairn, "friend")
    status, preview = mallory.ask(
        "GET", f"/_matrix/client/v1/media/preview_url?url={q(base + '/private')}"
    )
    print(f"A preview of the private page: expected a refusal, got {status} {preview}")
    room = friend.room()
    mallory.ok("POST", f"/rooms/{q(room)}/join", {})
    print(
        "Setting the pusher:",
        mallory.ask(
            "POST",
            "/pushers/set",
            {
                "kind": "http",
                "app_id": "a",
                "pushkey": "k",
                "app_display_name": "a",
                "device_display_name": "d",
                "lang": "en",
                "data": {"url": base + "/_matrix/push/v1/notify?anything=1"},
            },
        ),
    )
    time.sleep(2)
    friend.say(room)
    until(lambda: any(each.method == "POST" for each in inside.log), 10)
    seen = [f"{each.method} {each.path}" for each in inside.log]
    print(f"Requests at the private service: expected [], got {seen}")
    bug_if([f"a member made Cairn send {each} into the private network" for each in seen])
