# Checks of the first fixes of 0.7.0, and their cost

## Cost

0.6.0 and 58c13dbd ran in turn, three times each, on a quiet machine of 32 cores.

```sh
python -m sim run everyday --nodes 3 --budget 6GB --scale 0.001 --processes 6 --compact 10s --seconds 25 --warmup 2 --drain 3 --rate 1000
python -m sim sends
```

| | 0.6.0 | 58c13dbd |
|---|---|---|
| `sends`, a second | 3,533, 3,562, 3,022 | 3,589, 3,253, 3,214 |
| `everyday`: CPU for each event, ms | 6.7, 6.9, 6.8 | 6.7, 6.7, 6.2 |
| Its 99th percentile to the reply, ms | 45, 35, 41 | 36, 36, 49 |
| And to a remote server | 360, 320, 326 | 353, 386, 436 |
| Both commands, s | 71, 71, 71 | 78, 78, 71 |

The ranges overlap. Why two runs took 7 s longer was not traced.

## Cost of the later fixes

0.6.0 and 9ae61317 ran in the same way, with a third command. The host was busier during 0.6.0's runs, whose cores waited 38 to 157 s against 3 to 61, so the first two rows show no gain.

```sh
python -m sim scenario large-room --size full --with events=300000 --with since_fork=10000 --cores 8
```

| | 0.6.0 | 9ae61317 |
|---|---|---|
| `sends`, a second | 2,328, 2,289, 2,698 | 3,058, 2,849, 3,322 |
| `everyday`: the 99th percentile to the reply, ms | 58, 292, 92 | 51, 51, 38 |
| Its CPU for each event, ms | 7.3, 7.8, 7.6 | 7.6, 7.3, 7.4 |
| `large-room`: CPU for an event in the first tenth, µs | 234, 264, 249 | 257, 285, 249 |
| In the last tenth | 232, 293, 212 | **367, 541, 311** |
| The owner's memory at the end, MiB | 288, 283, 294 | 321, 331, 326 |

So an event's cost rose with its room, for [a cause that is now fixed](bugs/a-rejoin-looked-up-an-old-anchor.md). An earlier try at full size found [a worse cause](bugs/a-rejoin-unpacked-a-block.md).

Twelve nodes on one quiet machine passed all 14 promises at 5a54fe25, with `everyday` at 500/s for 125 s, five killed, and a move with five killed in each cluster (seed 3902). All 63,112 events were read, and the longest wait was 10 s.

## The scripts

Of the 163 scripts that show bugs of 0.6.0, 139 passed at ed5297cd, in one run without their controls. Of the 217 for 0.4.0 and 0.5.0, 215 passed at 2c17e709. One shows a stated limit. The other found its port taken before it began, and passed when run again.

## Testers of the fixes

Six testers, all models that wrote none of the code, each read some of the fixes and tried them on real servers for 20 to 30 minutes.
Every one found a regression, over twenty in all, though each fix had passed its own script and test. Four of them came from the first rule for [overtaken extremities](overtaken-extremities.md) and the first [paths](paths-through-a-cut.md), and were holes in security. Most of the repairs had no further tester.

A real cluster of 0.6.0 went forward one node at a time under load, back, forward again and was finalized, at 58c13dbd among other commits. Nothing acknowledged was lost. That check would miss a field that 0.6.0 drops in silence.

## The last fixes

Three more testers, all models, found 21 bugs in the code of b721818e and the fixes that followed it. Nine of them lost history, all under a small or full budget.
Three testers of the fixes then found 12, of which nine were regressions. All nine were repaired, and most of the repairs had only a rerun of their script.

A second reader, a model, judged two changed tests looser, and they were mended: `test_first_invites_to_a_slow_server.py` and `test_signing_the_largest_event.py`.
`test_measured_floors.py` promises less: until the upgrade is finalized, padded state hides a flood as it did in 0.6.0, since measuring it sooner [cut history](bugs/an-upgrade-cut-what-a-flood-had-excused.md).

Of the 217 scripts for 0.4.0 and 0.5.0, 215 passed at b721818e. One shows a stated limit. `sqlite_flipped_byte_hides_row` now meets the bound on members' data, and passed in a copy with a budget of 2 GB in place of 1.2.

## Tests that changed

A model that wrote none of the changes read each. Three were first judged weaker, and mended: `test_room_twin.py`, `test_state_beside_open_gaps.py` and `test_what_a_round_pushes.py`. These doubts remain:

- At level 7 the twin test lets the room pick what is overtaken, and its check of each pick partly mirrors the rule.
- `LocalCluster` starts at the newest level, so most tests no longer cover level 6.
- The simulator's servers call themselves Conduit, to be trusted as they were. So trials do not take the path for unknown software.
- `test_readme.py` lets a suspected bug go without a test if it gives its evidence, even one that was once reproduced. The reader judged that looser.
