# A scripted server took a dead one's name

`test_a_joins_answer_cannot_plant_a_key` failed once, with an honest server's member missing from the state. The first guess was a timeout on busy cores, but a join waits for keys without one.
The log showed that the same name had been a dead server in an earlier test of that file. Ports were drawn at random and released after each test, and the file's one Cairn was still resting between its requests for that name's keys.
Reusing the name on purpose gave the same failure. A process now goes through all ports before it gives one again.
