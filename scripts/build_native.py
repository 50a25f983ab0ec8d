"""Compiles each src/cairn/native/NAME.c, with any NAME_PART.c, into the module `cairn.native.NAME`.

See docs/developers/native-modules.md.
"""

import os
import platform
import runpy
import shlex
import subprocess
import sys
import sysconfig
from pathlib import Path
from tempfile import TemporaryDirectory

ROOT = Path(__file__).resolve().parents[1]
SOURCES = ROOT / "src/cairn/native"
BUILT = SOURCES / "built"
STAMP = BUILT / "stamp"
FLAGS = [
    *("-std=gnu11", "-O2", "-g", "-Wall", "-shared", "-fPIC", "-fvisibility=hidden"),
    *("-fstack-protector-strong", "-fwrapv", "-Werror=implicit-function-declaration"),
    "-DPy_LIMITED_API=0x030B0000",  # So that one build serves Python 3.11 and all later ones.
    "-DPY_SSIZE_T_CLEAN",
]


def system_compiler() -> list[str] | None:
    """None if there is none, or if it lacks the C library's headers."""
    command = shlex.split(os.environ.get("CC") or "cc")
    probe = [*command, "-fsyntax-only", "-xc", "-"]
    try:
        subprocess.run(probe, input=b"#include <stdio.h>\n", capture_output=True, check=True)
    except (OSError, subprocess.CalledProcessError):
        return None
    return command


def zig_compiler() -> list[str]:
    """With a named target, Zig uses its own copy of the C library's headers."""
    libc = "gnu.2.28" if platform.libc_ver()[0] == "glibc" else "musl"
    return [sys.executable, "-m", "ziglang", "cc", "-target", f"{platform.machine()}-linux-{libc}"]


def python_headers(scratch: Path) -> Path:
    installed = Path(sysconfig.get_path("include"))
    if (installed / "Python.h").exists():
        return installed
    # Debian's Python comes without them.
    python = f"python{sysconfig.get_python_version()}"
    unpack = ["sh", ROOT / "scripts/unpack-debian-package", scratch, f"lib{python}-dev"]
    if subprocess.run(unpack).returncode:
        raise SystemExit(f"Cairn needs Python's C headers, and {installed}/Python.h is missing.")
    return scratch / "usr/include" / python


def flags() -> list[str]:
    return [*FLAGS, *shlex.split(os.environ.get("CFLAGS", ""))]


def wanted_stamp() -> str:
    digest = runpy.run_path(str(SOURCES / "stamp.py"))["digest"]
    return f"{digest()} {shlex.join(flags())}\n"


def build() -> None:
    BUILT.mkdir(exist_ok=True)
    STAMP.unlink(missing_ok=True)
    modules: dict[str, list[Path]] = {}
    for source in sorted(SOURCES.glob("*.c")):
        modules.setdefault(f"{source.stem.partition('_')[0]}.abi3.so", []).append(source)
    for stale in BUILT.glob("*.so"):
        if stale.name not in modules:
            stale.unlink()
    with TemporaryDirectory(dir=BUILT) as directory:
        scratch = Path(directory)
        command = [*(system_compiler() or zig_compiler()), *flags()]
        headers = python_headers(scratch)
        # Debian's pyconfig.h includes a file from the directory above.
        command += ["-I", headers, "-idirafter", headers.parent]
        caches = dict.fromkeys(["ZIG_GLOBAL_CACHE_DIR", "ZIG_LOCAL_CACHE_DIR"], directory)
        for name, sources in modules.items():
            compile_one = [*command, *sources, "-o", scratch / name]
            subprocess.run(compile_one, env=os.environ | caches, check=True)
            # Writing over a library would crash the processes that have it loaded.
            (scratch / name).replace(BUILT / name)
    STAMP.write_text(wanted_stamp())


if __name__ == "__main__" and not (STAMP.exists() and STAMP.read_text() == wanted_stamp()):
    build()
