# Pages of state, the inbox, first invites and handshakes

A tester, a model that wrote none of these, ran them on real servers at level 8. The machine was overloaded, so the times are only rough. Each run was made once, unless it says otherwise.

| What ran | Outcome |
|---|---|
| Low bounds, four kinds of device, and random leaves, kicks, bans, invites, rejoins and lost replies between pages. Seeds 0 to 11 and 20, four with a moving sliding window | Every device ended with the room's state and receipts. Seed 20 counted 10 cursors for receipts in sliding sync. A lazy sliding device's members were not compared under a moving window |
| The same on three nodes, with two killed between pages. Seed 100 | The same |
| matrix-js-sdk: lazy, not lazy, fresh and sliding, after 120 changes at low bounds | All 55 keys on each. In a first run the sliding device lacked 12. It had all once its list asked for the padding's type, as the SDK names a subscription only once |
| A room of 52,000 at the real bounds | A first sync had it whole in 11 replies of up to 1.3 s, in both kinds of sync. `/context` had all 52,005 keys. Three devices each got 45,000 receipts |
| That room after `cairn restore --keep-sessions` | All three devices were right, and saw a later ban. The lost ban's target may have been a hero, so this does not clear `huge-room-keeps-lost-members` |
| `/createRoom` with 500 invites, slowed to 6 s, and killed twice in the middle | Each room got all 500 after the restart. Three kills without the slowing all came after the reply |
| The same request repeated through a cutover | Each room had all 500. Two earlier cutovers were refused, at least one for the script's unequal settings |
| A block on invites, with a pusher | All three ways to invite got a 403. The badge left out the hidden invite. Setting or lifting the block pushes no new badge by itself |
| A peer that withholds a parent and answers `/state_ids` with 500, on a budget of 100 MB, with the ten minutes' patience cut to 10 s | 600 messages of 20 kB were all taken, and 577 were shown by the last send. Of member events of 20 kB, the 26th got a 429 after a minute's hold, so that peer's later transactions wait. That is the stated limit |
| The same with 404 | 575 of 600 member events got errors, and all 600 messages for another room were shown |
| To-device messages 100 to 240 deep and of 3 MB, with a kill and a repeat | Each came once and in order, those from 130 deep as text |
| The read marker under 40 racing requests, and across a cut | It never moved back, where 0.7.0's did. A marker on an unknown event can still be followed by any other |
| Transaction IDs across a restart; one-time keys with floats and large numbers | As in 0.7.0 |
| Ten odd links, beside 0.7.0 | Each was sent as written. `/a/../b` is no longer shortened |
| 14 older reproductions about syncs, receipts, invites and to-device messages | 13 behaved. `sync_token_outgrows_nginx` broke, as the machine had no nginx |
| The changed tests | The handshakes' ten times. The slow readers' file twice, and its failover twice more |

## Found

- [The slow readers' unmarked gap](../bugs/a-test-took-a-stranded-message-for-a-fetch.md) was reproduced, and is the test's mistake. Three plain repeats before that passed.
- [A decline kept its member out of a public room.](../bugs/a-second-server-settled-a-decline.md) Fixed, but for a decline that cites what the join does not.

## Not run

Level 7, a rollback in a cluster, and transaction IDs past ten minutes.

Only read: a token's lists are bounded by their count, and the token by 32,768 characters. Two full lists of rooms whose IDs have 255 bytes would pass that. 0.7.0 had three such lists, and there are now four.
