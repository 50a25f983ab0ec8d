# Updates of keys go in stored batches

**The problem.** To make [a late copy](bugs/late-device-update.md) harmless, 0.5.0 gave each update of devices or cross-signing keys a transaction of its own.
So 150 updates held a room key for 30 s on its way to a server 200 ms away. Patches let [some things pass](bugs/key-updates-starve-messages.md), and kept eight superseded identities. A ninth could still land late.

**The design** (`federation/send/shard/key_updates.py`). A late copy is harmless if the server has had that very transaction. That needs the same bytes from every sender, and not one update in each.

- The shard of the server's name stores up to 100 updates as one batch, before any is sent. Every sender repeats it until the server has taken it, through any write-off. Only then is the next one sealed.
- That shard also keeps the place, in each shard's log, of the last update that it was handed. So neither a successor that reads the log again, nor a sender that wakes from a pause, can seal an old update anew.
- Synapse handles a transaction's EDUs side by side. So a batch holds only the newest update of each device and identity, with `prev_id` closed over the others. A gap [would hide a last sign-out](bugs/skipped-update-hides-sign-out.md).

Of each 100 queued EDUs, the updates go first, and the rest follow with events, receipts and typing. Nothing needs to pass any more.

**Cost.** Two tables, and two commits for each batch and server, which share rounds with all else. While the shard of a server's name is down, an update for it waits, with what is queued behind.
An absent server's open batch is not superseded. An update can overtake its sender's earlier to-device message, by one transaction.

**Options that lost.** Cutting batches at fixed places of the log needs no storage, but a batch could not leave until it was full. Parking every update as if its server were away would tell every front of an absence each time.

**What 0.5.0 stored** has no place, so it is always sealed (`test_what_format_5_queued_and_parked_is_delivered`).

## What no server can avoid

An update of cross-signing keys has no version, and a signed request never expires. So only the receiver's memory of transaction IDs tells a late copy from a change back, and Synapse keeps that for a day.
Whoever holds a copy for longer can deliver it, and the sender never learns of that. The best that a sender can do is to make every copy a repeat (`tests/federation/test_late_identity_on_synapse.py`).

A second reader, a model, checked this against Synapse's clean-up of transaction IDs. It holds for the return to older keys. It does not show that the return must last, as a sender could repeat every identity now and then.
That reader also ran some 600 changes of devices and identities through a kill and a pause of each of three nodes, with a tenth of transactions failing. Synapse ended with exactly our keys, and none of 604 messages overtook its room key.
