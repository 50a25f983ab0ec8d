"""A running vault removes its folders as they empty, also while a trial lists them."""

import os

from sim.servers.processes import files_under


def test_a_folder_that_goes_during_the_walk_hides_no_other_file(tmp_path, monkeypatch):
    for name in "abc":
        (tmp_path / name).mkdir()
    kept = [tmp_path / "a" / "1", tmp_path / "c" / "2"]
    for path in kept:
        path.touch()
    scandir = os.scandir

    def remove_first(path):
        if str(path) == str(tmp_path / "b"):
            os.rmdir(path)
        return scandir(path)

    monkeypatch.setattr(os, "scandir", remove_first)
    assert files_under(tmp_path) == kept
    assert not (tmp_path / "b").exists()
