# Twelve nodes had one node's share of the cores

**Problem.** In [seed 3901](../promises-of-0.6.0.md#runs), a move's new cluster had no node voting 240 s after five were killed. The load average was 130 on 32 cores. Its logs were lost, so the cause is inferred from runs with the same symptom.

**Cause.** With autogroups on, and outside any CPU cgroup, Linux shares busy cores equally among sessions. `cairn up` kept all its nodes in its own session, while a node that is restarted by hand has another.
After the rolling restart, the old cluster had twelve shares. The new one's five restarted nodes had five, and its seven survivors had one between them. The log needed every one of those seven.

Cores used by each node, in `--nodes 12 --seed 3901 --everyday 100 --scale 0.02 --rate 10 --fault move+kill-minority` on seven cores. Each column is one sample of 5 s.

| Nodes | Before | With a session for each node |
|---|---|---|
| The old cluster's, restarted | 0.67 to 0.76 | 0.24 to 0.36 |
| Its survivors | 0.22 | 0.32 to 0.43 |
| The new cluster's | 0.09, and none answered `cairn status` | 0.18 to 0.35 |

**Fix.** Each node of `cairn up` leads a session. One run each, on seven cores:

| Run | Before | After |
|---|---|---|
| A standby of twelve beside 14 spinning sessions. Five nodes are killed and restarted | No node voted after 240 s, and "The log does not answer". Healthy 16 s after the spinners ended | Healthy in 61 s |
| The checker's run above, with this fix alone | Not healed in 240 s, and no audit | Healed in 145 and 180 s. Thirteen promises held. **`answers` failed:** a request waited 192 s in the cutover. Seven cores are too few for 24 nodes, and the p99 was 20 s before any fault |

**Not chosen.** The test rig could start everything in the caller's session. That would leave an operator's restart from a second terminal as unfair, and let one test's niceness count against another's.

## A learner lost its seat for its leader's slowness

In the run that healed in 180 s, one learner was removed after 32 s. Its log does not say why, but the code had a way. A learner looked at its files only between tries for a vote.
One try can wait for the leader to replay its log. After 20 s of that the learner called itself stalled, and the next node took the seat, to wait in its turn. Only the growing rests ended it.

It now goes on looking while it waits. With two of five nodes restarted, and a wait of 25 s planted in that replay, healing took 190 s and 8 admissions before, and 53 s and 2 after.

**Left.** A learner that takes over a second to answer the warden loses its seat too, and joins again. That was [fixed later](a-slow-learner-started-over.md).
The warden cannot tell it from a dead one. A longer wait would hold its lock for longer, and delay every returning node behind a dead learner, so it needs the fault runs first. It was not tried.

## Wrong guesses

- **That elections or generations go round for ever when slow.** The starved new cluster founded no second generation, and was healthy about 6 s after the other processes were paused.
- **That a load process had crashed.** The checker kills them when a run fails, and then reported their death.
- **That only the status's probes were late.** The nodes were truly starved. But the status advised starting or replacing nodes that were running. It now says that their processes run.

## Founding twelve nodes

The [slower start](../quiet-nodes.md) did not show on seven idle cores after the fix. In turn, 0.5.0 was ready in 10.9, 12.0 and 15.8 s, and this build in 12.1, 12.8 and 11.2 s.
They used 39, 47 and 46 s of CPU, against 46, 49 and 45. Four busy cores were not tried again.
