"""Large writes whose bodies are still on their way are reserved at 64 KiB each, so many at once
take the disk to five times the budget.
"""

import http.client
import json
import threading
import time

from tests.known_bugs.rigs.basics import junk, mb, parallel, q
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.known_bugs.rigs.members import Member

BUDGET, MEMBERS, SIZE, UPLINK_S = 30e6, 90, 480_000, 4.0


@known_bug("uncharged-bytes", strict=False, slow=True)
def test_parallel_large_writes_pass_budget(world):
    server = world.up("server", "--budget", "30MB", "--shards", 4)
    members = parallel(lambda n: Member(server, f"member{n}"), range(MEMBERS), 4)
    peak, is_closed, is_over = [0], threading.Event(), threading.Event()
    world.cleanups.callback(is_over.set)

    def watch():
        while not is_over.wait(0.1):
            peak[0] = max(peak[0], server.disk())

    def write(job):
        member, kind = job
        if is_closed.is_set():
            return 429
        body = json.dumps({"data": junk(SIZE)}).encode()
        link = http.client.HTTPConnection("127.0.0.1", server.port, timeout=60)
        link.putrequest(
            "PUT", f"/_matrix/client/v3/user/{q(member.id)}/account_data/org.example.{kind}"
        )
        link.putheader("Authorization", f"Bearer {member.token}")
        link.putheader("Content-Length", len(body))
        link.endheaders()
        try:
            for start in range(0, len(body), len(body) // 8 + 1):  # An uplink of 1 Mbit/s.
                link.send(body[start : start + len(body) // 8 + 1])
                time.sleep(0 if CONTROL else UPLINK_S / 8)
            status = link.getresponse().status
        except OSError:
            return 0
        if status == 429 and CONTROL:
            is_closed.set()
        return status

    threading.Thread(target=watch, daemon=True).start()
    jobs = [(member, kind) for kind in "ab" for member in members]
    statuses = parallel(write, jobs, 1 if CONTROL else len(jobs))
    time.sleep(40)
    print(
        "replies:",
        {status: statuses.count(status) for status in set(statuses)},
        "refusing:",
        server.budget()["refusing"],
    )
    assert statuses.count(200)
    print(
        f"expected: at most {mb(BUDGET)} on disk; got: a peak of {mb(peak[0])}, and "
        f"{mb(server.disk())} 40 s later"
    )
    bug_if(peak[0] > BUDGET)
