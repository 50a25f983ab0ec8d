# A full inbox, a lasting surplus, removals, receipts, invites and slow gaps

A tester, a model that wrote none of these, ran them on real servers. The machine was overloaded, so the times are only rough. Each run was made once, unless it says otherwise.

| What ran | Outcome |
|---|---|
| A gap that is given slowly, with each event handed to an honest server first. Ten runs, and a control | **Its message waited for the whole gap:** [`dripped-gap-holds-others`](../bugs/child-before-parent.md#three-bounds). It came 1.3 s after the slow server stopped giving |
| A front restarts while one of three storage nodes is dead and a fourth has been added but never started | **It served nothing for the minute that was watched,** though the cluster was ready. It has no log by which to discount the fourth, and another node's word may be the removed machine's |
| The deleted expected failures of `strangers-hold-up-a-server` and `writes-wait-for-good` | All three still fail, so they are back, and both entries are narrowed |
| Gaps of 30 and 300 from a stranger, with the strangers' share full, and a crash after the first 200 | All in order |
| A real Synapse, with an inbox patched to be always full: gaps of 1, 60 and 5, the last with a crash during the fetch | All 69 in order |
| History at 93% of its room in 60 MB, the hour shortened to 15 s, and six members churning account data and filling uploads and to-device for 100 s. Both engines | Nothing was charged or cut. The disks stayed near 76%, so the charge itself was not reached |
| Three nodes of a real 0.5.0, and of a real 0.6.0, each after a removal, opened and finalized | History whole, and the old admin secret got a 401. With two of three started they waited, as the manual says |
| A dead node replaced beside one of 0.7.0 | Shut out after 25 s, healthy after 40 s |
| 17 older scripts on removals and starts | All behave. One broke on an import when the checkout changed under it, and was run again |
| The 22 tests of removals, three times, and the trial `replace-after-a-move` | All passed |
| A restore under a lazy device with 150 rooms, 145 of them left | True members |
| Bounds of two receipts and three members, 160 rooms, 80 left after a restore | Every receipt in a first sync, no private one, and true members. Rooms past a token's 64 places come whole twice |
| A device that slept through 900 events, with few tags kept, and five rooms left | One sync of 5 kB, with none of those rooms. It was not confirmed that its token counted as too old |
| 30 first invites to a real Synapse in room versions 1, 11 and 12, then joins, declines and a kick. Again with a crash among them | All there at the reply, and the same state on both. After the crash, all within 9 s |
| The search for a child before its parent, in one process. Seeds 1, 23 and 7000 to 7149 | None |

**Only read.** An earlier, starved run of `replace-after-a-move` had one 401 from the admin API. The rig takes its token from a directory that learns the new secret only at its next command, and excuses that only around a move.
And the messages that must be enough to end a surplus include those younger than `history.min_age`, so older ones may go while sends stay refused.
