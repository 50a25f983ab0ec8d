# Aiming the checker's faults

**Problem.** `sim.promises` passed on twelve nodes at 1d82e6c, which had 185 reproducible bugs. The worst need a fault at one moment of a request, or a change by the operator.

| Option | Verdict |
|---|---|
| More kinds of request in the usual load | Reasoned only. A random kill meets a sign-out of 100 ms about never, and every seed's workload would change |
| Faults that make their own request, beside the load, and are run by name | Built: `sim/promises/aimed.py` |

Each ran on three nodes with seed 5, against 1d82e6c (`--program`) and against 0.5.0, where all passed.

| Fault | At 1d82e6c |
|---|---|
| `kill-in-sign-out` | Failed `fresh` twice in two: 64 and 35 of 100 devices stayed signed in |
| `contest-gap` | Failed `state`: the topic went back |
| `raise-and-restart` | Failed `saved`: the budget was halved again |
| `write-across-cuts` | Failed `saved` three times in three, with seeds 5 and 6: 16 to 24 of 24 members lost a key |

**`write-across-cuts` at first passed there, in eight runs.** The sockets showed why. Under load the far worker has open calls to the front on the same connection, so it too closes its end after 3 s, and drops [the late call](bugs/given-up-call-runs-again.md).
The script that found the bug had a quiet cluster. So the checker's other clients now wait during each cut, the writers begin at the cut, and it ends with their last reply.
A first version also held them until the cluster was healthy. That stopped a probe which had yet to supply a key, so the run at 0.5.0 never healed. The second passed there, in one run.
For 1d82e6c, `--program` must be a script that drops `--set=push.allow_networks`, which that release lacks.

**Wrong guesses.** With 40 devices, and a kill that first looked for its victims, the sign-out was over in time. Waiting to-device messages, as ballast for it, filled their share of the least budget.
