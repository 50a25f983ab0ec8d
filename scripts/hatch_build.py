"""Has Hatchling compile the native modules, for a wheel and for an editable install."""

import runpy
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

native = runpy.run_path(str(Path(__file__).with_name("build_native.py")))


class NativeModules(BuildHookInterface):
    def dependencies(self) -> list[str]:
        return [] if native["system_compiler"]() else ["ziglang==0.17.1"]

    def initialize(self, version: str, build_data: dict) -> None:
        native["build"]()
        build_data["pure_python"] = False
        build_data["tag"] = f"cp311-abi3-{sysconfig.get_platform().replace('-', '_')}"
        build_data["artifacts"] += ["/src/cairn/native/built/*.so", "/src/cairn/native/built/stamp"]
