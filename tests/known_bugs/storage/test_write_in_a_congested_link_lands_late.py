"""A call waits in a congested link for over a second, while its client hangs up, repeats the write
through another node and makes a newer one. In the control the link is not congested.

Each node takes a turn, since congestion at the log's leader holds up the newer write too.
"""

import socket
import sys
import time

from tests.known_bugs.rigs.basics import count, q, sh
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.namespaces import HERE, User, WiredCluster

NARROW = "tbf rate 200kbit burst 2k latency 3s"
FILL = (
    "from socket import *; link = socket(type=SOCK_DGRAM)\n"
    f"for _ in range(30): link.sendto(bytes(1200), ('{HERE}', 9))"
)


@known_bug("write-in-slow-link", root=True, strict=False)
def test_write_in_a_congested_link_lands_late(world):
    cluster, values = WiredCluster(world), []
    for turn in range(3):
        slow, home, _ = cluster.nodes[turn:] + cluster.nodes[:turn]
        owner = cluster.owners()
        ada = next(u for n in count if owner((u := User(home, f"u{n}")).id) is home)
        path = f"/user/{q(ada.id)}/account_data/notes"
        ada.ok("PUT", path, {"v": "first"}, at=slow)
        head = f"PUT /_matrix/client/v3{path} HTTP/1.1\r\nauthorization: Bearer {ada.token}\r\n"
        with socket.create_connection(slow.address) as client:
            sh(*slow.enter, "tc", "qdisc", "add", "dev", "eth0", "root", *NARROW.split())
            if not CONTROL:
                sh(*slow.enter, sys.executable, "-c", FILL)
            client.sendall(f'{head}content-length: 11\r\n\r\n{{"v":"old"}}'.encode())
            time.sleep(0.3)
        ada.ok("PUT", path, {"v": "old"})
        ada.ok("PUT", path, {"v": "new"})
        time.sleep(4)
        sh(*slow.enter, "tc", "qdisc", "del", "dev", "eth0", "root")
        cluster.wait()
        values.append(ada.ok("GET", path)["v"])
    verdict(["new"] * 3, values, values == ["new"] * 3)
