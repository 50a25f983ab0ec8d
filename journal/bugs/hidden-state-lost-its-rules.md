# A hidden state came without what its reader judges by

**Found by** a developer, a model, who saw that `Viewer.show_state` had no caller.

**How it showed.** In a room with `joined` history, `/state` at an event from before a server's join gave it current members with no names. Replaced power levels lacked `invite`, a replaced ACL was empty, and in version 8 a restricted join lacked its proof. A server keeps such a copy, and judges by it. 0.6.0 served all state whole, so no release had this bug.

**Cause.** [One fix](acl-that-crossed-a-join-deafened-the-room.md) made every endpoint serve settings whole, and had `/state` use the common rule. Its correction narrowed that rule to current settings. The test of [the first fix](hidden-state-was-served-whole.md) checked only current power levels, so it passed.

**Fix.** `/state` uses its own rule again. A revoked email invite stays hidden there too, as that leak was the reason for the correction.

**Cost.** A server that asks for a hidden state learns replaced power levels, join rules, ACLs and visibility. A join's auth chain gives it the first two anyway.

**Test.** `test_a_hidden_state_has_whole_what_its_reader_will_need_or_judge_by` in `tests/federation/test_what_outsiders_get_and_give.py`. It failed before the fix.
