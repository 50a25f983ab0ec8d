# A standby kept a stray signing key

**Found by** an independent tester of moves, a model: `move/standby_keeps_a_stray_key`.

**How it showed.** A standby was created in a directory that had a `secrets/signing.key`. After the cutover it signed with that, and the old cluster erased the real key.

**Cause.** The key was installed only where there was no file.

**Fix.** Each machine compares its file with the key that was handed over whenever a front starts. Another key is kept as `secrets/stray-*.key`, and replaced.

**Twins.** A restore installs the key the same way. If the old machines had different keys, one front could send its key ahead and another hand over with a grant that does
not unlock it. So the request for a proof now names the locked key, and the standby answers only if it holds just that. For this the locks' nonces follow from their contents.

**Cost.** The request for a proof has one more field. A cluster that this bug left with a stray key goes back to the real one when it is upgraded.

**Tests.** `tests/move/test_move_hands_over_whole.py`.
