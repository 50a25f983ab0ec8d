# Looking for an event that was in no timeline

`event-went-missing` had two sightings: an accepted event in no timeline, and twelve that a healthy server was never sent.

**The attempt.** `python -m sim.promises local --hosts --everyday 50 --seed 301` ran seven times on f5d7c2e9, for 55 minutes. Its ten nodes had five cores, which other work shared, at loads of 50 to 200.
The seed now draws other faults, so the last run named those of the sighting: `partition-leader`, `move+pause-leader` and `corrupt-engine`. An eighth was stopped to free the cores.

| Runs | Outcome |
|---|---|
| 1, 2, 3, 5 | Every promise held |
| 4 | Requests waited up to 93 s during the move |
| 6 | Waits of up to 176 s, and **1,206 events never sent to a healthy server.** The judge also [refused a sound answer](the-judge-refused-an-emptied-event.md) |
| 7 | Waits of up to 236 s, and **60 events never sent** to that server |

No event was missing from a timeline, so the first sighting stays listed.

The second showed again: [our own lag cost a prompt server its events](our-lag-cost-a-prompt-server-its-events.md). That is narrowed, and still open. The twelve were lost by an earlier sender, so the same cause is only likely.

**Wrong guess.** That the new sender had ended it. Lighter runs had passed, and it took starved cores and frequent cuts together.
