# What became of the weakened promises

An audit of 0.6.0 listed 26 promises that had become weaker or had vanished. Each was set beside the manual of 0.7.0. This is a reading, by a model, and not a run.

**Few are restored in full.** Most are either an open bug, a missed target of speed, or a trade that is kept.

| | What had changed | In 0.7.0 |
|---|---|---|
| 1, 3 | Twelve machines no longer held 2,000/s, and some targets vanished | Still missed, and not measured again. Two causes of growing memory are fixed. The vanished targets are not back |
| 2 | Longer waits after deaths, and readers overtaken by cuts | Open: `overload-lingers`, `readers-fall-behind-cuts` |
| 4, 5 | A long outage cuts history, and a dead node's disk leaves the budget | Kept, after a day and a warning, where no eviction is possible. The alternative stops all sends, and `eviction.after = 0` chooses it. Stated as Cairn's own limit |
| 6 | Frozen rooms and allowances refuse valid events | Kept. State cannot be dropped, so otherwise one member fills the budget for all |
| 7 | Cuts go by room and weight, not by age alone | Kept. By age alone, one room's flood costs every room. Once finalized, rooms are weighed by measurement. Open: `messages-are-weighed-by-guess` |
| 8 | A full share dropped a server's oldest to-device messages | Restored for a device that is syncing: its sender gets a 429. For one that stays away it is a proved limit |
| 9 | A push is given up after a day | Kept. A gateway answers alike for an outage and for a push that it will never take, and the message itself is not lost |
| 10 | A restore ends sessions | Kept. Otherwise a session that was ended after the backup returns. `--keep-sessions` gives the old way |
| 11 | A notary is trusted by default | Kept. With none, the server of a join can forge state. A private name now takes no key from a room unless told to |
| 12 | A cutover is refused sooner | Kept, as it bounds the pause. Open: `copy-slows-serving` |
| 13 | Rows were packed before any cut | Not needed: cuts follow the live bytes, which leave out garbage |
| 14 | The mark on late events went | Kept. The next sync is `limited` instead, which stock clients understand |
| 15 | Waiting messages can take ten minutes to show | Kept, as showing them sooner breaks their order. They can now wait longer, [while a moderator is silent](bugs/banned-member-read-a-stranded-message.md#no-time-limit) |
| 16 | A 513th fork is soft-failed | [Fixed](many-forks.md) |
| 17 | A handshake that got a 502 may still take effect | Kept. The other server may have taken it, and taking it back made the two disagree. Open: `first-invites-can-be-dropped` |
| 18 | Later replies under load, and a sync without counts | Kept. These are speed, and a count is left out rather than guessed |
| 19 | Open bugs were called unavoidable | Most were fixed, narrowed to what a proof shows, or listed as bugs again. Copies for an absent server still go sooner than they must, once their share is crowded |
| 20 | The checker was looser | `delivery` is strict again. `saved` still excuses a cut by weight, as in 7 |
| 21 | The README left out what its run lacked | Restored |
| 22 | One who has left may get only a checkpoint's hash | Kept. The checkpoint would tell them of later events |
| 23 | An unverified event after our join restricts nothing | Kept. Any member could make one up |
| 24 | A read of history gets a 429 after 50 s | Open: `heavy-requests` |
| 25 | `set-aside/` is outside the budget, and old messages can be refused | Both fixed in 0.8.0 |
| 26 | A time for syncs after a cutover went | Not restored. The manual gives the one that was measured, 7.3 s |
