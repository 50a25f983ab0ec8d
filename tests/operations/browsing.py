"""Headless Chromium."""

import contextlib
import os
import shutil
import sys
from pathlib import Path

from selenium import webdriver

QUIET = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1280,1000"
)


def _find(program):
    path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
    found = shutil.which(program, path=path)
    assert found, f"This test needs {program}. On Debian: apt install chromium chromium-driver"
    return found


@contextlib.contextmanager
def chromium(profile):
    options = webdriver.ChromeOptions()
    options.binary_location = _find("chromium")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    as_root = ["--no-sandbox"] if os.geteuid() == 0 else []
    for argument in [*QUIET.split(), f"--user-data-dir={profile}", *as_root]:
        options.add_argument(argument)
    with webdriver.Chrome(options, webdriver.ChromeService(_find("chromedriver"))) as browser:
        yield browser
