# An upgrade changed the key under an ID that peers knew

**Found by** an independent tester of the operator's tools, a model: `operations/stray_key_rotation_changes_key`. It came with [another fix](stray-signing-key.md), and was never released.

**How it showed.** 0.4.0 had signed with a stray key, and rotated. After the upgrade its peers refused all that it sent.

**Cause.** Rotated keys are derived from the first. That file was replaced, and the IDs stayed.

**Fix.** Before the file is set aside, the public halves of all the keys that came of it are fixed in the log, where they stay published as old keys, and a new key takes over (`move/taking_up_keys.py`).
That is done only in a cluster that an earlier release paired, as this one never signs with a stray key. The operator no longer lists anything.

**Cost.** If the machines of such a cluster had different files, the keys that stay published are those of the first with a stray one to start.

**Test.** `tests/operations/test_rotated_under_a_stray_key.py`, seen to fail without the fix.
