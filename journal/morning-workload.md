# The morning workload

`everyday` has no pushers, no sliding sync and no reconnections, and over half of its online members are in no room. `morning` adds these.

| Choice | What lost, and why |
|---|---|
| The roomless join three rooms of the quieter half | Any public room: by estimate the fan-out would go from 20 to 23, and hide what the pushers cost |
| Habits are drawn from the seed | Every third device: devices go round 12 nodes and 96 cells, so all sliding sync would fall on four nodes |
| A rush in each timed stage | One in the run: a search would try only one rate with it |
| A first sync pages back to the last event known | Excusing that device from the checks. The paging counts in its time, which overstates a real client's wait |
| Only a room's last message is owed to each pusher | Every message, as in `sim/promises/gateway.py`: that needs one message at a time, as a round carries only the newest five. The two share only the HTTP server |

## First figures

`sim machines morning --scale 0.02` on loopback: three nodes and two load hosts, all on three cores of a busy machine, one run of 20 s stages.
They show that it works, and say nothing of capacity. Nothing was wrong or undelivered.

| Rate | All 240 devices served after | Sends' p99 meanwhile | Pushes |
|---|---|---|---|
| 40/s | 2.5 s | 1.8 s | 11,014 |
| 150/s | 2.7 s | 1.7 s | 22,251 |
