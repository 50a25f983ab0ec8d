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
| `write-across-cuts` | **Passed**, in eight runs: with cuts one way and both ways, with and without rests between writes, with one way healing first, and with one room at `--rate 1` |

So the checker still cannot see [the call that ran again](bugs/given-up-call-runs-again.md), which only `tests/cluster/test_given_up_calls.py` guards.
The unproven guess is that under load the far end also has bytes to send again, which the closed socket answers with a reset.

**Wrong guesses.** With 40 devices, and a kill that first looked for its victims, the sign-out was over in time. Waiting to-device messages, as ballast for it, filled their share of the least budget.
