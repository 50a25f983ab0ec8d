# Overload did not linger

K33 and K41: in two earlier runs a cluster had not regained its speed when the watching ended. A developer, a model, tried to make that last. **It was not reproduced.**
Each run was made once, on four cores that other work shared, so only recovery and answers count.

| Run | Under stress | Afterwards |
|---|---|---|
| `sim run everyday --nodes 3 --cores 2 --scale 0.01 --seconds 30 --drain 400`, at 30, 2,400, 30 and 30/s | 320/s got through, under a seventh of the offer. The slowest replies took over 200 s | Everything was delivered. Both later stages held all limits |
| `sim run everyday --nodes 5 --scale 0.005 --speakers 500 --kill 1 2 --seconds 25 --drain 200`, at 600, 30 and 30/s | Two of five were killed, and over 80% of replies were late for 15 s | 9% were late in the last 5 s at 600/s. Everything was delivered, and both later stages held all limits |
| `sim.promises local --hosts --nodes 5 --seed 1 --everyday 100 --no-write-off --fault mute --fault kill-minority` | Two were mute, and then two dead. Most replies were late throughout, also before the faults | Healthy 28 and 32 s after each fault began. All 14 promises held, and the load had drained 2 s after its end |

[The run behind K33](../rougher-traffic.md#after-overload) was stopped too early to tell: 143,959 events at 534/s need 270 s, and it had 230.

**Not reached:** twelve nodes at 2,000/s, where K41 was seen, and a crowd of 2,000 speakers. The README keeps a line for the first.
