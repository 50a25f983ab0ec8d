"""Finds the test files near what has changed, for `--changed`. It is a guess, and CI runs all."""

import ast
import subprocess
from collections import defaultdict
from pathlib import Path


def changed_files(root, base):
    """Since this branch left `base`, committed or not, with new files."""

    def git(verb, *words):
        said = subprocess.check_output(["git", verb, "-z", *words], cwd=root, text=True)
        return said.split("\0")

    changed = git("diff", "--name-only", "--no-renames", "--merge-base", base, "--")
    return {Path(name) for name in changed + git("ls-files", "-o", "--exclude-standard") if name}


def near_tests(root, changed):
    """For each changed file, its test files. Paths are relative to `root`."""
    texts = {
        file.relative_to(root): file.read_text()
        for folder in ("src", "sim", "tests")
        for file in (root / folder).rglob("*.py")
        if "node_modules" not in file.parts
    }
    importers = defaultdict(set)
    for file, text in texts.items():
        for module in _imports(text):
            importers[module].add(file)
    tests = set(filter(_is_test, texts))

    def near(file):
        if file.suffix != ".py":
            return {test for test in tests if file.name in texts[test]}
        if file.name == "conftest.py":
            return {test for test in tests if test.is_relative_to(file.parent)}
        if file.parts[0] == "tests":
            return tests & set().union(*_rings(file, importers))
        # Nearly every test reaches nearly every module in the end, so only the nearest count.
        nearest = next((ring & tests for ring in _rings(file, importers) if ring & tests), set())
        return nearest | {test for test in tests if f"_{file.stem}_" in f"{test.stem}_"}

    return {file: near(file) for file in changed}


def _rings(file, importers):
    """The file, then those that import it, then those that import them, and so on."""
    ring, seen = {file}, set()
    while ring:
        yield ring
        seen |= ring
        ring = set().union(*(importers[_module_of(each)] for each in ring)) - seen


def _imports(text):
    for node in ast.walk(ast.parse(text)):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            yield node.module
            yield from (f"{node.module}.{alias.name}" for alias in node.names)


def _module_of(file):
    return ".".join(file.with_suffix("").parts).removeprefix("src.").removesuffix(".__init__")


def _is_test(file):
    return file.parts[0] == "tests" and file.name.startswith("test_")
