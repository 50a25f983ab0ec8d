"""The manual's settings load, and its commands and their options exist."""

import re
from pathlib import Path

import click

from cairn.cli.main import main
from cairn.node.settings_file import load_settings

ROOT = Path(__file__).parents[2]
MANUAL = "\n".join(page.read_text() for page in [ROOT / "README.md", *ROOT.glob("docs/**/*.md")])


def test_each_example_of_settings_loads(tmp_path):
    examples = re.findall(r"```toml\n(.*?)```", MANUAL, re.DOTALL)
    assert examples
    for example in examples:
        if "[tls]" not in example:  # Its files are the operator's.
            (file := tmp_path / "cairn.toml").write_text(example)
            assert load_settings(file, [])


def unknown_words(line):
    command, context, words = main, click.Context(main), line.split()
    while words and isinstance(command, click.Group) and re.fullmatch("[a-z][a-z-]*", words[0]):
        if (command := command.get_command(context, word := words.pop(0))) is None:
            return {word}
    known = {name for p in command.get_params(context) for name in (*p.opts, *p.secondary_opts)}
    return set(re.findall(r"--[a-z-]+", " ".join(words))) - known


def test_each_command_and_option_exists():
    lines = set(re.findall(r"(?:^|`|\$ |bin/)cairn ([^`\n#|&]+)", MANUAL, re.MULTILINE))
    assert len(lines) > 30
    assert {line: wrong for line in lines if (wrong := unknown_words(line))} == {}
