"""A member's 450 devices have large fallback keys, and another claims them all 300 times at once.
In the control, one claim follows another.
"""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cairn.runtime.memory import MIB
from tests.rigs.known_bugs import CONTROL, known_bug, verdict
from tests.rigs.members import Member


def peak_bytes(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return 1024 * int(status.partition("VmHWM:")[2].split()[0])


@known_bug("claims-take-memory", strict=False, slow=True)
def test_a_shard_worker_holds_few_of_their_answers(world):
    def claim(_):
        bob.ok("POST", "/keys/claim", {"one_time_keys": {ada.id: dict.fromkeys(devices, "a")}})

    home = world.cairn(shards=1).start()
    ada, bob, devices = Member(home), Member(home, "bob"), []
    for _ in range(450):
        devices.append((device := ada.another_device()).device)
        device.ok("POST", "/keys/upload", {"fallback_keys": {"a:b": "k" * 4000}})
    (worker,) = home.workers("shard_worker")
    before = peak_bytes(worker)
    with ThreadPoolExecutor(1 if CONTROL else 300) as pool:
        list(pool.map(claim, range(300)))
    grown = (peak_bytes(worker) - before) // MIB
    verdict("under 100 MiB more", grown, grown < 100)
