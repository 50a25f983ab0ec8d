# A user who had left or was banned went on typing

**Found by** the author of the fixes to presence, a model, as their twin.

**How it showed.** They were shown as typing for up to two minutes, and could no longer say that they had stopped.

**Cause and fix.** Nothing ended it but the timeout. The change of membership now does, at no cost.

**Test.** `tests/client/test_presence.py`, seen to fail without the fix.
