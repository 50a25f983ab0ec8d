# Under sudo, `set-aside/` was left to root

**Found by** a reader of the code, a model. A test then reproduced it.

**How it showed.** The service could neither add to that folder nor delete from it.

**Cause.** Only single files were handed to the directory's owner.

**Fix.** Its folders are given to the owner of the node's directory, earlier ones included.

**Test.** `tests/node/test_setting_aside_under_sudo.py`.
