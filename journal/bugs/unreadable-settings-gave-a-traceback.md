# Settings that could not be read gave a traceback

**Found by** an independent tester of releases, a model.

**How it showed.** With a directory at `cairn.toml`, as a container makes for a missing mount, a start ended in `IsADirectoryError`.

**Cause.** Only a missing file was expected.

**Fix.** Any other error of the system is named in one line.

**Cost.** None.

**Test.** `test_a_directory_in_place_of_the_file_is_named` in `tests/operations/test_typed_settings.py`, which failed without the fix.
