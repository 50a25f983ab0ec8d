# `cairn compact --room ""` compacted every room

`backup/compact_with_empty_room`, found by an independent tester of backups, a model.

**How it showed.** An unset variable in a script cut three rooms to one message each.

**Cause.** Empty text was taken for an option that was not given. So it was in `verify`, `restore --at`, `user add --password` and `--dir`.

**Fix.** The command refuses any empty argument, in one place.

**Test.** `test_an_unset_variable_does_not_stand_for_the_default` in `tests/operations/test_typed_settings.py`.
