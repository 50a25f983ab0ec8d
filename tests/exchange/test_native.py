"""The exchange's C, under the sanitizers."""

import os
import runpy
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from cairn.cluster.deployment.certificates import create_authority, issue
from cairn.cluster.deployment.home import Home
from tests.exchange import scenes

HERE = Path(__file__).parent
BUILD = runpy.run_path(str(HERE.parents[1] / "scripts/build_native.py"))
SANITIZERS = {"address,undefined": "libasan.so", "thread": "libtsan.so"}


@pytest.fixture(scope="module")
def keys(tmp_path_factory):
    folder = tmp_path_factory.mktemp("keys")
    for name in ("ours", "theirs"):
        (home := Home(folder / name)).secrets.mkdir(parents=True)
        create_authority(home, name)
        for host in (f"host{number}.test" for number in (1, 2, 3, 4, 9)):
            issued = issue(home, host)
            (home.path / f"{host}.pem").write_bytes(issued.certificate + issued.key)
        (home.path / "authority.pem").write_bytes(issued.authority)
    return folder


@pytest.fixture(scope="module", params=SANITIZERS)
def build(request, tmp_path_factory):
    folder, sources = tmp_path_factory.mktemp("built"), BUILD["SOURCES"]
    command = ["cc", *BUILD["FLAGS"], "-O1", "-I", sysconfig.get_path("include"), "-I", sources]
    command += [f"-fsanitize={request.param}", "-fno-sanitize-recover=all", "-Werror", "-o"]
    subprocess.run([*command, folder / "exchange.so", *sources.glob("exchange*.c")], check=True)
    subprocess.run([*command, folder / "echo.so", HERE / "echo_plugin.c"], check=True)
    find = ["cc", f"-print-file-name={SANITIZERS[request.param]}"]
    return folder, subprocess.check_output(find, text=True).strip()


@pytest.mark.parametrize("scene", scenes.SCENES)
def test_scene(build, keys, scene):
    folder, runtime = build
    options = {"ASAN_OPTIONS": "detect_leaks=0", "TSAN_OPTIONS": "halt_on_error=1"}
    played = subprocess.run(
        [sys.executable, scenes.__file__, scene, folder, keys],
        env=os.environ | options | {"LD_PRELOAD": runtime},
        capture_output=True,
        text=True,
    )
    assert (played.returncode, played.stdout) == (0, "played\n"), played.stderr
