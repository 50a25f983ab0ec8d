# Our own lag, and what other servers are owed

A model tested [the rule](../bugs/our-lag-cost-a-prompt-server-its-events.md), and mended four things in it, which that file describes.

## Running servers

Three nodes, a budget of 2 GB with `shares.outbound` at 0.2%, messages of 3 kB, and a cut by hand 8 s after each one ended. Two scripted servers share the room, and the second never missed an event.
A starved front was stopped for 0.7 s at a time, with 4 ms between. The machine's load differed widely between runs. "Before" is f5d7c2e9.

| The first server | Build | Acknowledged | Never sent | Longest send |
|---|---|---|---|---|
| Unknown software, back after 14 s, then the fronts are starved | Before | 4,662 | 2,750 | 0.3 s |
| | Now | 4,733 | 0 | 0.3 s |
| | Now, with every mending | 3,732 | 0 | 0.6 s |
| | Level 7, one node of 0.7.0 | 4,619 | 0 | 0.3 s |
| Unknown software, never away, fronts starved | Before | 1,459 | 0 | 67 s |
| | Now | 3,092 | 0 | 18 s |

The second trial does not tell the builds apart: both held their members' sends.

| A server at fault, with no starving | Longest send | Longest cut, roughly |
|---|---|---|
| It takes 0.9 s over each transaction | 0.6 s (before: 0.3 s) | 24 s (before: 44 s) |
| It hangs | 1.0 s | 14 s, on crowded cores |
| It hangs, with half a second's relief each 12 s | 0.4 s | 6 s |
| It shows events 0.9 s late | 0.1 s | 4 s (before: 6 s). On overloaded cores, 27 s |

The slow server was written off and missed 612 of 6,840. In the run before the change it was not, and missed none. No trial filled the budget.

## Nineteen servers written off at once

That was in a run of the promise checker which ended without a verdict. Both ends were starved, and the record cannot share out the blame.
The servers ran in the load process, which stalled for up to 1.6 s, and none of whose logged requests took under 0.7 s. Requests to the sending front took about 25 s, and it lost touch with its cluster 9 s later.
Reading the code for that case found the two faults in the measure of lateness.

## Changed tests

The three that the rule's author changed keep their assertions. One now waits for 5 s of the server's delay, as the rule requires. It caught a mistake in the first mending.

## A failure that was not explained

`test_one_that_hides_every_answer_stores_all_of_a_backlog_that_a_cut_has_passed` failed once on overloaded cores: `cairn compact` gave an error whose text was lost after its first word, "This".
It passed in two later runs.
