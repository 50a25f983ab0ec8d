"""`python -m sim compare` against Cairn."""

import json
import subprocess
import sys

SMALL = ["--members", "20", "--messages", "100", "--late", "40", "--samples", "2"]


def test_every_request_is_timed_and_every_answer_is_right():
    output = subprocess.check_output([sys.executable, "-m", "sim", "compare", *SMALL])
    figures = json.loads(output)
    assert figures["wrong"] == []
    timed = {"send", "sync", "first_sync", "scrollback", "join", "remote_join"}
    assert figures["latency_ms"].keys() == timed
    assert figures["late_queue_delivered"]["seconds"] > 0
