"""Commands and supervisors load nothing that only workers need, and no process idles in threads."""

import os
import subprocess
import sys

import pytest

from cairn.cluster.settings import Section
from cairn.node.sections import known_sections


def output_of(program):
    variables = {name: value for name, value in os.environ.items() if "NUM_THREADS" not in name}
    return subprocess.check_output([sys.executable, "-c", program], env=variables, text=True)


def loaded_by(program):
    return set(output_of(f"{program}; import sys; print(*sys.modules)").split())


@pytest.mark.parametrize(
    "module", ["node.start", "cli.commands.node", "cli.commands.status", "cli.commands.up"]
)
def test_no_code_for_sealed_tables_is_loaded(module):
    loaded = loaded_by(f"import cairn.cli.main, cairn.{module}")
    assert f"cairn.{module}" in loaded
    assert not loaded & {"numpy", "cairn.cluster.sealed"}


def test_numpy_starts_no_threads():
    program = "import os, cairn.cluster.sealed; print(len(os.listdir('/proc/self/task')))"
    assert output_of(program) == "1\n"


def test_checking_a_setting_loads_only_its_own_section():
    loaded = loaded_by(
        "from cairn.node.settings_file import apply_overrides;"
        "apply_overrides({'limits': {'rate': False}}, ['push.allow_networks=10.0.0.0/8'])"
    )
    assert "cairn.services.push.settings" in loaded
    assert not loaded & {"aiohttp", "cairn.api"}


def test_every_section_is_listed_under_its_table():
    declared = {each for each in Section.__subclasses__() if each.__module__.startswith("cairn.")}
    assert declared == set(known_sections().values()), "Add it to cairn/node/sections.py"
