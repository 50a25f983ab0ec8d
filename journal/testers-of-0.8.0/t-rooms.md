# Gaps, forks and cuts

A tester, a model that wrote none of these, tried them where they meet. The machine was overloaded, so the times are only rough.

## Three servers under faults

Each run had six or eight rooms, outages and cuts, and recorded every event on the wire. After each round the servers were cut apart, and each showed its state and then spoke. That state was compared with Synapse's resolution of the parents that it cited.

| Seed | Servers and faults | Cairn's states: right, unjudged | Outcome |
|---|---|---|---|
| 31 | Three Cairns, crossing changes of membership, versions 1 to 12 | 111, 0 | All agreed |
| 34 | The same, with history refused and 3 kills during a question | 126, 6 | All agreed |
| 36 | The same, mostly versions 1 and 2, with 2 kills during a walk | 143, 0 | All agreed |
| 32 | Two Cairns and a Synapse, with history refused | 49, 0 | All agreed. Few gaps opened, as `/event` still answered |
| 37 | The same, with crossing changes and 4 kills | 59, 6 | All agreed |
| 33, 35 | A Synapse whose transactions were swallowed, and that then purged. 8 kills | 112, 0 | Flagged, see below |

No state was wrong. An unjudged one had an ancestor that was never on the wire. Of 16,804 synced and 8,462 paged events, none came after its own child. One ancestor was synced after a further descendant, in seed 33, and its link was not traced. The walks were made in quiet rooms, so they do not repeat the load under which `child-before-parent` was seen.

Seeds 33 and 35 lacked messages, and in each a member had left only on Synapse. The three cases that were traced had been swallowed by the script, and then purged or never sent again. The rest look the same.

The mesh without that record (seed 21) held. So did the recorded load's seed 104, with five nodes, 13 faults and 244 memberships compared.

**Seed 102 of that load, with only handshakes and 11 faults, did not hold.** Of 788 memberships, two differed between two Cairns after 45 s. After a failed knock, an invite and a decline whose delivery had failed, the room still had the invite. After a failed join, a leave and an invite within 0.2 s, the room had the leave and the member had the invite. Neither was traced. A second run showed neither in 638. One on 0.7.0 showed neither in 912, and was flagged for a join beside a kick. So it is not known whether they are new.

## The rest

| What ran | Outcome |
|---|---|
| A real Synapse's gap beside a fragile ban. Withheld or purged, after our event, its event, or a fork of ours | Withheld: right. Purged: the ban was voided, [a regression](../prove-or-ask.md). After a fork it [refused our events](../bugs/a-purged-synapse-refused-our-events.md). Both are fixed |
| A rejoin after our leave was purged past | A 429 for 132 s, and then it joined. 0.7.0 took 147 s |
| A message that level 7 compacted behind no extremity, sent again | [Shown twice](../bugs/cut-hid-an-overtaken-message.md#cuts-before-level-8), a regression. Fixed |
| 295 random rooms that 0.7.0 began, 202 with a gap open, went on at levels 7 and 8 (seeds 8000 to 8499) | [One cut failed](../bugs/a-cut-named-a-tip-with-no-body.md). Fixed. Where 0.7.0 had cut past a lie, or anchors had expired, only errors and `verify` were checked |
| 120 random rooms with many cuts, expiry and restarts (seeds 9000 to 9119) | No error, repeat or problem in `verify` |
| A real 0.7.0 with two gaps open, one cut, and an absence half read. Upgraded, finalized and killed | The bans held, the gaps closed, and the redaction came 2 s after its server answered |
| Gaps that each hide a change of one member's name | Each crossing cost the square of their number, a regression. It now grows with their number: 400 open in 7 s of CPU and close in 8 s, where 0.7.0 took 2 s each. 1,500 open in 91 s, and one closes in up to 0.17 s. That run stopped after 392 had closed |
| 300 forks in a room that was frozen by hand, also with a cut and expiry | It took a ban, and merged to one extremity after a thaw. The governor's own freeze was not run |
| Old messages replayed behind 20,000, in process | None was shown. Each batch cost a walk of 201 requests, and a failover would begin it again |
| 65 older scripts about rooms, cuts and gaps | All behaved |
