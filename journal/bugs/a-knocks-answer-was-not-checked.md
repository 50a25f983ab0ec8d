# The preview in the answer to a knock was not checked

**Found by** [a second reader](../fixes-left-to-try.md), a model.

**Fix.** From room version 12 it gets [the check of an invite's preview](an-inviter-made-up-the-preview.md), so the answering server cannot make up the creator or a third server's events.

**Not built.** In older versions, dropping third servers' unsigned events would cost honest rooms their names, and a forger would sign the same name as its own user. Giving them the inviter as their sender would falsify every honest preview.

**Test.** `tests/membership/test_previews.py`, the last.
