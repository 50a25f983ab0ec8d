# A piped password kept its byte-order mark

**Found by** an independent tester of releases, a model.

**How it showed.** `cairn user add ada < file` said "Created", and the password in the file got a 403.

**Cause.** Standard input was read as plain UTF-8. Settings already allowed for the mark.

**Fix.** It is read as `utf-8-sig`, and other encodings are refused by name. The twins, an invitation and a record of a handover, are read the same way.

**Cost.** None.

**Test.** `test_a_password_is_read_from_a_file_as_editors_save_it` in `tests/node/test_adding_a_user.py`, which failed without the fix. The twins have no test.
