# Abuse slows other members where CPU is short

K57, first seen on twelve machines, and shown again by a developer, a model. **It is open**, as `abuse-slows-others`.

**How it showed.** In `python -m sim scenario abuse`, with three nodes and the abusers on four cores of a busy machine, the p99 to other members' replies was 72 ms when calm, 427 under abuse, 1,648 in the failover and 1,197 during the copy. The limit is 250.
[An earlier run](history-reads-time-out-in-a-stampede.md#slow-but-right) missed it too. With 32 cores [it holds](../../docs/developers/scenarios.md#results).

In the next run, 1,741 messages were kept where the calm trial kept 1,944. That is just under the 90% that the scenario asks for. [Later runs](../runs-of-the-scenarios.md#the-margins-of-the-small-abuse) kept 99% and 101%, and calm trials differ among themselves by nearly a tenth. That part is [fixed](../cutting-by-what-is-owned.md).

**Cause.** Not found. The abusers share those cores, so some of the wait is their own. No fix was tried.

**Test.** `tests/known_bugs/limits/test_abuse_slows_other_members.py`.
