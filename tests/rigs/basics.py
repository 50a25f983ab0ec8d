"""Encodings, waiting and threads."""

import base64
import itertools
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote

CAIRN = Path(sys.executable).with_name("cairn")
NAME = "home.test"
"""The name of a server that no other has to reach."""
SETTINGS = {"processes.fronts": "1", "processes.shard_workers": "1"}
count = itertools.count(1)
_last_ms, _clock_lock = 0, threading.Lock()


def q(text):
    return quote(text, safe="")


def b64(data, alphabet=None):
    return base64.b64encode(data, alphabet).rstrip(b"=").decode()


def until(check, seconds=30, rest=0.2):
    """The first true result of `check`, or its last when the time is up."""
    deadline = time.monotonic() + seconds
    while not (result := check()) and time.monotonic() < deadline:
        time.sleep(rest)
    return result


def need(value, what):
    """For a step that only sets the scene."""
    if not value:
        raise RuntimeError(f"the test's own steps failed: {what}")
    return value


def parallel(work, items, threads=8):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def outcome_of(command, timeout):
    """A command's exit code, or None if it had to be stopped, and its output."""
    try:
        text = command.communicate(timeout=timeout)[0]
        return command.returncode, text.strip()
    except subprocess.TimeoutExpired:
        command.kill()
        return None, command.communicate()[0].strip()
