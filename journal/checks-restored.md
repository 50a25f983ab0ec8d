# Checks that had been loosened

A reviewer, a model, compared the tests of 0.6.0 with those of 0.5.0. These are the finds about the checker, the log and CI.

| Check | Now | Result |
|---|---|---|
| C3, the governor's excuse | It goes by the ballast within 10 s of the cut, and by the members then joined. An empty ballast or weight excuses nothing | A trial with 47 of the governor's cuts passed |
| C4, a damaged leader of the log | The audit is held back until a linearizable read proves the damage, and the damaged member has the lead | All four cases pass |
| C6, five nodes with two old disks | The deleted case is in CI | 694,281 states in 90 s, and no lost write |
| C7, the outage of a full cluster | The old 150 and 250 rounds, and 4 MB | Passes |
| C8, a Synapse that lost its database | The wait is 30 s again. The peer's presence stays off, since a failed update would make the peer back off | Passes |
| C10, faults that CI never ran | Three more trials have all of them, `--press` and the write-off | Pass. The longest wait was 19 s |
| C11, skipped tests | CI installs promtool and etcd 3.5, and fails on a skip | The upgrade of etcd passes both ways. Four slow expected failures are still skipped, and listed |
| C13, waits with no limit | Every fault and a move's copy have one: 60 s, plus the fault's length unless it names a minority as its victims | |

The audit of C4 is delayed by a patch in the test's own program. Pausing the supervisors lost, since their workers then leave. Drawing other faults in each CI run lost too: a failure would not repeat on the next commit.
