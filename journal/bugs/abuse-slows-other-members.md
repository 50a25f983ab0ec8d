# Abuse slows other members where CPU is short

K57, first seen on twelve machines, and shown again by a developer, a model. **It is open**, as `abuse-slows-others`.

**How it showed.** In `python -m sim scenario abuse`, with three nodes and the abusers on four cores of a busy machine, the p99 to other members' replies was 72 ms when calm, 427 under abuse, 1,648 in the failover and 1,197 during the copy. The limit is 250.
[An earlier run](history-reads-time-out-in-a-stampede.md#slow-but-right) missed it too. With 32 cores [it holds](../../docs/developers/scenarios.md#results).

In the next run, 1,741 messages were kept where the calm trial kept 1,944. That is just under the 90% that the scenario asks for. [Later runs](../runs-of-the-scenarios.md#the-margins-of-the-small-abuse) kept 99% and 101%, and calm trials differ among themselves by nearly a tenth. That part is [fixed](../cutting-by-what-is-owned.md).

**On cores of their own.** With `--cores 3` for both clusters, and the load on a fourth, the p99 to the reply was, in ms, in one run each on a busy machine:

| | Abuse | Failover | Copy |
|---|---|---|---|
| With the abusers left out | 53 | 2,159 | 96 |
| With them | 126 | 2,292 | 254 |
| With them, and turns by measured time | 138 | 2,270 | 239 |

Another run of the last row had 257 and 371, but shared its cores with a run that had been left going. That one had not ended its copy after about a minute, for a reason that was not found.
The wait in a failover is not the abusers' doing.

**Turns by measured time.** A front's queue gave addresses turns by the request, and was first come, first served within an address. In a test with made-up costs, 100 cheap requests waited for 58 of 20 ms from another address, and for all 100 from their own.
Now addresses, and the senders at each, share the time (`net/http/turns.py`), and they wait for at most 12. That did not move the scenario, whose abusers have few requests open at a time.

**Cause.** By a sampling profile, the front that the abusers call was about 70% busy. A sixth of that went to TLS handshakes, a sixth to copying and hashing media, and a tenth to filters. The queue orders only the start of a request, so it rations neither of the first two.
On the shards, a third of one worker's samples went to resolving one room's 600 forks. Pacing a body by its sender's time is the next thing to try.

**Test.** `tests/known_bugs/limits/test_abuse_slows_other_members.py`.

## Handshakes and files by party

Addresses now take turns at handshakes, and one party's uploads and downloads move four pieces in a turn of the loop. The tests are in `tests/scenarios/test_a_crowd_of_handshakes.py` and `tests/accounts/test_crowds_of_downloads.py`.

In one run with both clusters and the load on three cores of a busy machine, the p99 to the reply was 70 ms when calm, 204 under abuse and 650 during the copy. No answer was wrong. It had no twin without the change, so it shows no gain by itself.
The copy still misses the limit, so the bug stays open. Its test takes over three minutes and measures time, so CI does not run it.
