# On a quiet server, delivery waited for a round of questions

**Found by** a tester, a model, after the key order began to [ask each worker once](../sending-from-every-node.md). At 50 events a second on one node, the median to a peer was 119, 141 and 114 ms, where 0.5.0 had 19, 21 and 18. They took turns on a quiet machine.

**Cause.** Answering polls takes a quarter of a front's core even then, so its holds have begun. The rest between two questions to one shard had become a rest between any two questions, and was twice as long. The question also waited for a beat.

**Fix.** The rest grows with the number of messages that shared the last round, and the question leaves at once. Side by side, one run each, the median was 18 ms with the first change, 12 with both, and 13 before the bug.

**Cost.** Under load these questions have frames of their own again, about 550 a second on twelve machines. No test times this: run `python -m sim run everyday --rate 50 --cores 4`.
