# Every change up to 0.7.0

These are the full notes of each release, as they stood at 0.7.0. They say which fixes waited for finalizing, what each cost, and what it could not mend. [The changelog](../CHANGELOG.md) keeps what an operator must know, and the manual says what holds today.

## 0.7.0

This release only fixes bugs. Some remain. The journal has [measurements of what the fixes cost](checks-of-0.7.0.md#cost).

**To upgrade** from 0.6.0, go one node at a time. You can go back until you run `cairn upgrade finalize`, which raises the level to 7. Several fixes begin only then, including those that keep a cut from changing a room's state.

Before you start:

- Finish or abort any move. One from Synapse that 0.6.0 began cannot go on.
- If `cairn status` shows 0 bytes for a node's disk, compare `du` with the budget, and raise the budget if need be.
- Copy `deploy/nginx.conf` or `deploy/Caddyfile` again, and the loop in Upgrading.
- If your nodes have host names, extend any firewall around the internal ports to IPv6.
- If your identity provider's ID tokens lack `auth_time`, give its members passwords, as they need them to approve requests.
- If your server has a public name and cannot reach `matrix.org`, set `federation.notaries`. Events that need a notary now wait for it.
- Leave a sixteenth more room for backups.
- If a program of yours sends events of nearly 64 KiB, shorten them by 100 bytes, or member events by 600.
- If your server has a private name, and must join rooms whose servers have gone, set `federation.notaries`.

### Rooms and federation

- A cut no longer makes a server that was away, Cairn or Synapse, drop members and lift bans. It keeps every message that such a server needs, in `shares.outbound`. A room in which none of your members speaks sends its newest event once more at a cut, to learn who is away, and a large cut there waits up to 8 s for the answers. Starts with `cairn upgrade finalize`.
- A gap that stays open no longer resets a room's state, and Cairn sends no dummy event that would spread such a reset. Finalizing mends rooms whose state is reset only on this server. A reset that some event has already signed cannot be undone: check bans and members in rooms that had a gap.
- A cut no longer drops owed messages that fit `shares.outbound`. Those that 0.6.0 dropped are gone.
- A cut no longer changes which soft-failed events are shown when a gap closes. This acts before you finalize, so during the upgrade a 0.6.0 node may decide such an event differently. It changes no state, and 0.6.0 keeps either verdict.
- An ACL or other setting that is changed during a join no longer arrives empty. In a room that an empty ACL has made deaf, have that ACL's server set it again.
- A late message on a compacted parent no longer hides earlier history from other servers, nor keeps your members' answer from a Synapse. Cairn may send one dummy event for that.
- With `joined` or `invited` history, a message now waits until some server gives its state, so a member whose ban has not arrived cannot read it. Such rooms show nothing new behind a withheld parent until then. This, and the withheld dummy event above, act before you finalize.
- A late link puts ancestors in order past a cut, and despite a fast clock in room versions 1 and 2. Orders that 0.6.0 stored stay.
- A transaction with an EDU of over 1 MiB need not be in canonical JSON.
- Other servers' joins no longer keep a late joiner from hearing of a member's new device.
- A device hears of a redaction that scrollback fetches after its target. `/context` of a pinned message has the cut's notice once.
- A message that crossed our join no longer draws a room's older history in after its newest messages, where a cut could keep it and drop those. This needs `cairn upgrade finalize`. Such a page may take up to ten more requests. History that a cut has already passed in the wrong order stays so.
- Paging back goes on past a newcomer's join, a wrong signature, and the five largest servers, and from room version 11 asks senders for emptied messages. `--keep-newest` does not count fetched history that may yet move.
- A server whose member's join crossed our kick or ban is told so, after `cairn upgrade finalize`.
- An expired message keeps its signed answer after its sender redacts it.
- Paging back to a redaction that was sent as a state event no longer closes the shard.
- A fork of Synapse under another name no longer loses bursts of our events. What it lost under 0.6.0 is not sent again, as nothing records which events those were.
- A change of `/etc/resolv.conf` takes effect at once.
- A Synapse that returns after its messages here were dropped (a full `shares.outbound`, or 30 days), or that fetches only ten of those it missed, no longer voids bans and joins. Cairn cites its old extremities in a few dummy events, which no client is shown. Where nothing else avoids the reset, those do not descend from our last event. It needs a member of ours who may send a dummy event. This waits for finalizing.
- A compacted event that a Synapse cannot take holds up its room for two tries instead of twelve. This waits for finalizing.
- A Synapse takes our answer to a late message with a compacted parent even where no dummy event is allowed.
- A back-dated topic, custom state event or closing of a public room inside a gap no longer voids the gap's bans and joins. This waits for finalizing.
- Resets that were already signed cannot be undone. After finalizing, the log names each room and user ("A fork or a gap has voided"). Have moderators check them.
- A very late message is shown though later ones of its server are past the anchor horizon, if those are at most about 500 and 0.7.0 compacted them. That takes up to 1.7 kB for each room and server, for good. This waits for finalizing.
- Before room version 11, a redaction without a reason that was made while none of our members was in a room with `joined` history is applied once someone pages back to it. The upgrade applies those already fetched. This waits for finalizing.
- `/relations` no longer gives the edits of a compacted message that was redacted under 0.5.0, or past the anchor horizon.
- History that a third server gave emptied is asked of its sender's server for up to 30 days. The upgrade asks for what is stored already. This waits for finalizing.
- A gap whose parent precedes our compacted join closes. This waits for finalizing.
- Small servers are asked too for a new event's missing parent.
- An ACL no longer drops a waiting event that a shown message over 500 events later needs for its verdict.
- A state event that a gap had soft-failed counts as soon as the gap closes. A cut no longer changes when such an event is pardoned. Those from before finalizing still wait to be cited.
- A device hears of the redactions that it missed while its member was out of a room, in sliding sync too.
- **Upgrade step:** Cairn takes a vanished server's key from a room's other servers only if you set `federation.notaries = []`. A server with a private name and no such setting used to take them, and could be given forged state. It now leaves such events unverified, or refuses the join. Keys that were taken earlier stay, as nothing tells a forged one from a true one.
- Cairn now asks a room's servers about its members when they may disagree that it is in the room. A kick that was never sent, or a join that a ban or a join rule voided, ends the membership here, and a new invite is shown. A last member whom the room has kept despite a crossing kick is joined again. This waits for finalizing. It costs up to three requests after each first join, remote invite or remote kick. Rooms that are already wrong mend at their next invite, or when a Synapse refuses our next message there, except that a member whom 0.6.0 wrongly has out is not brought back. If a kick is over five seconds late while its server answers, the member is first shown as having left.
- A join that its member took back no longer returns with another member's join. One case of that waits for finalizing.
- A fast clock on another server no longer hides an invite that crosses a first join, and an invite that was used up is not shown again.
- A repeated knock that outlasts a kick is withdrawn. One that already stands must be answered by a moderator.
- A join that a node's restart interrupts can be tried again after 5 s, in place of 20. This waits for finalizing.
- After a start, Cairn wakes every server that shares a room, so a Synapse no longer stays silent for ten minutes. That is one request to each, whenever the first front starts.
- A transaction is taken even if a part with over 100,000 values is not in canonical JSON. Sorting one takes a front up to 4 s of CPU, one at a time.
- A join or knock is no longer refused by a server that has yet to get the member's invite or leave from us. It waits, and gets a 429 after 10 s. This waits for finalizing.
- An invite that we signed and were never sent enters the room only once another of its servers has it, so a cancelled one admits nobody during an outage. While none answers, it is not shown. This waits for finalizing.
- Members hear of a remote user's new device when that user's rejoin overtakes their leave. The cost is one key query at each remote change of name, in encrypted or small rooms.
- A message from before our join is taken in a transaction only from its sender's server, so another server cannot show it as new or bring back its redacted text. This waits for finalizing. Copies that were shown already stay until scrollback brings their redaction.
- Before room version 11, a redaction that came without its content no longer keeps a room's other emptied messages empty. Those that precede a moderator's are filled once the moderator's server gives them whole too. Messages that came emptied while a gap was being filled are asked for again as well. This waits for finalizing.
- A device is told of such a redaction even if its target is compacted, as long as another server still has the target. Cairn reads the compacted history again for that, with one request for each hundred events. This waits for finalizing.
- A room no longer stops because one of its servers replaced its key before we joined. **The default notary is now also asked about such a running server.** Its word proves only the state at our join and the history before it. It learns that server's name, and together with the server through which we join, or another that serves us that history, it could forge it. That holds even where the owner publishes another key under the same ID.
- A server that was set up afresh can no longer make Cairn drop its old bans or encryption, if a notary or a third server may prove them. Run `cairn key retry` for rooms that have lost such events.
- While a notary is down, an event whose key only it may have now waits, and such a request gets a 503. They used to be refused as forged.
- A message whose sender's key came late is no longer lost if someone pages back to it first. That also holds after `cairn key give-up`, once the upgrade is final. Messages that were rejected so cannot be brought back.
- Redactions that an absent server is owed no longer make a cut overrun the budget. What must stay for them is packed after finalizing, and counts against their own room. Before finalizing, such a cut can be refused.
- A cut for space now stops short of an open gap, and of events that one has soft-failed, until `history.min_age` after it closes. So a false state is corrected and a pardoned message is shown. What is kept lies in the unused shares, up to three eighths of them, and costs no other room its history. This waits for finalizing. Cuts by hand or by `--keep` do not wait. Any cut that passes such an event is logged. What earlier cuts freed cannot be judged again.
- What an absent server is owed no longer goes after 30 days, unless `shares.outbound` is crowded or the room's `--keep` has passed. Its loss is logged. Copies for a dead server can so outlast `cairn compact`: `cairn budget free ROOM_ID` drops them. Cuts of old history now do the copying that cuts of newer history did.
- Redactions in a room with a dead server no longer get it frozen, unless they are of messages from before that server left. Of the others a room keeps the newest that fit in half of `shares.outbound`, and logs the rest. This waits for finalizing.
- A returning Synapse no longer lifts our ban for good when a third server delivers the compacted messages before it. A cut keeps the parents of such state events for up to 30 days, within one such bound for all rooms together. This waits for finalizing.
- A late copy of an invite stays ended however many later ones have come. The inviting server's share pays about 250 bytes for each past the sixteenth. This waits for finalizing.
- A member whose ban or kick has not reached us no longer reads later messages that wait behind a missing event. Cairn first asks each server in the room that could have removed them. **While one of those is silent, such messages wait** until it answers, or any server gives the parent or a later state. If they fill their origin's share, it gets a 429 for up to twelve minutes. This waits for finalizing.
- A member who has left or been banned can no longer fetch such a message because it is dated before that.
- A back-dated ACL, join rule or membership inside a gap no longer voids that gap's bans and joins, if its sender's server or an admin's says what it replaced. A server that hangs can delay that crossing by 10 s. This waits for finalizing. Resets that were signed already cannot be undone.
- Someone who has left a closed room, or who left while muted, can no longer get a new message shown by way of an older gap. Their old messages that a later gap leads to wait until the older gap is filled. This waits for finalizing. Messages that were shown stay.
- When a gap closes, a refused event is no longer shown by the old state of one of its ancestors, which could have a departed sender still joined. An event that crosses a gap with exactly our state is no longer refused. Both wait for finalizing.
- Another server's to-device message of over 1 MiB is delivered, if a quarter of `shares.to_device` holds it, or a stranger's share has room. Those that were dropped cannot be got back. This waits for finalizing.
- In room versions 1 and 2, our events cite their parents and auth events with hashes, at 54 bytes each. Earlier events stay as they were signed. This waits for finalizing.
- When a member returns to a room that all our members had left, the newest 5,000 events of the absence are read for redactions, at one request for each hundred. Up to a 500th of the budget is then stored as that room's history, so a full budget cuts as much. For an earlier absence, page back through it. This waits for finalizing.
- With no notary, a forger's accomplices can no longer crowd out an honest objection to a key. Past 16 objectors, only the key's owner can vouch for it in that room. Objections that were forgotten cannot be recovered.
- An auth chain no longer gives another server earlier names and reasons that the history's visibility hides from it. In such a room, chains are read for each server, at about four times the CPU. This waits for finalizing. What was served cannot be taken back.
- Another server's request for a hidden state or hidden history of a room with many members no longer holds that room's shard for seconds.

### The budget and moves

- A move, an upgrade or a change of nodes no longer deletes history unless you agreed to it. Where history no longer fits, it keeps the room that it needs and `cairn status` warns: raise the budget, or accept the cut with `cairn budget set SAME_SIZE --yes`. Messages that 0.6.0 cut cannot be brought back.
- `cairn node replace` of an evicted node asks if that would cost history. A script then needs `--yes`.
- A cutover compares the new nodes with the ages in force on the old cluster, and counts history that is not packed yet.
- An evicted node keeps its say in `history.min_age`, `history.anchor_min_age` and `media.max_age` until it is removed. One that 0.6.0 evicted holds the values in force at the upgrade.
- In a new cluster, and after an upgrade from 0.5.0 or earlier, nothing is deleted for space or age until every node has started once or is removed.
- The keys of all a member's devices are limited to 16 MiB, and their sliding sync windows to 32 MiB; or 1/100 and 1/200 of the budget if that is less, but at least 1 MiB. Aliases count as state that a member adds. Keys that are already stored stay until their devices are signed out.
- Once the upgrade is finalized, a room's state is measured, so padded state or long user IDs no longer make other rooms pay for a flood. A room whose flood 0.6.0 missed may then be frozen. If history lay beyond its room because of a flood, it keeps that room at finalizing, and `cairn status` warns.
- On SQLite, once the upgrade is finalized, new rows of 2 to 7 kB count for the pages that they take. A server that they have already closed to sends needs a larger budget.
- Upgrades of rooms wait for disk like other writes.
- A reply to a client, or an upload, that is under way at a cutover now ends whole. A member whose requests arrive slowly no longer gets a cutover refused, and reply times in the metrics leave out the time that a body takes to arrive.
- A standby or retired node answers `/ready` for itself.
- The loops for a rolling upgrade and restart wait for `.ready and all(.nodes[]; .up)`. Change your copy: `.healthy` never comes while a room has unverified state.
- A dead node's disk that is written off also gives up its log's part of the budget, so sends go on in a small cluster of three.
- Over about twenty keys of one server go on counting against `shares.strangers` after it joins a room.
- All members' key backups, keys, account data, devices, profiles, filters, pushers and sliding sync windows together may take 22% of the space, counted as what they take on disk. Key backups may also take history's unused room, until that is four fifths full, and their owners' rooms then keep less history. The heaviest members get a 403 first, `cairn status` warns, and `cairn budget owners` lists them under `accounts`. Very many accounts are each assured of less, and at last only an admin can add more. This waits for finalizing. What is stored already stays, and counts. Key backups never use up what members are assured of for their device keys, and history keeps about a tenth of its room, whatever members store. A large write can take one more round trip, and waits while a shard is down.
- Reports may take 1% of the space. Past that, whoever has filed most gets a 403 until an admin deletes some.
- A room is now charged for its receipts and its records of gaps, redactions and notifications, so a flood of those freezes that room instead of costing others history. A frozen room takes no receipt for a new thread. A shard stores only so many long statuses of remote users.
- A cut no longer grows the disk by copying pins and threads' roots, which could burst the budget, cut other rooms and stop sends. They are packed, and count against their own room. The governor passes over a room whose cut would free too little, and may freeze it. `--keep` and `cairn compact` always cut, in steps that each leave a checkpoint. Until the upgrade is finalized they refuse such a cut.
- In a full `shares.to_device`, a server's repeated transaction is no longer delivered twice (after finalizing), and its flooding user loses messages before its other users do.
- A clock that stays ahead no longer deletes messages or uploads early. The price: after a stop of over 15 minutes, older ones are kept longer by its length. For `history.min_age` and `--older-than` this waits for finalizing.
- `cairn budget set` stops if the nodes or budget change while it asks (after finalizing). A restore that warned of no loss cuts nothing. Room that history has kept outlasts a cut by hand, and going back to 0.6.0 as far as the unused shares reach. The check of zones counts a node that is still leaving.
- A removed machine is shut out without waiting for a new node that got an `--export` (a storage node is awaited for five minutes), or for one that was evicted before finalizing. An export now holds a key for its node: give it to that machine alone. A node that is down may miss sixteen removals, up from two.
- **Upgrade step:** if a node may have been removed or replaced before 0.6.0, `cairn upgrade finalize` shuts out the old secrets and says so. The admin secret, Prometheus's token and the signing key then change, and machines that run only commands or backups need `secrets/` again. Past evictions or changes of zones can trigger this too.
- A node that wakes after a removal no longer takes the removed machine's admin secret. Across machines, each call with the operator's secret now reads the log, so it needs a majority. The dashboard and metrics do not.
- Indexes of threads and reactions now count as messages, not floor, so mere talk freezes a room less readily. A frozen room can be unpinned.
- After `cairn move abort`, all clients of the standby count as one address in the rate limits.
- `cairn node replace` under `sudo` leaves `set-aside/` to the service's user.
- Messages that these bugs have cut cannot be brought back, except from a backup.
- A standby on a busy machine keeps its claims on disk for one more reading, so as not to pass its budget.
- One member's burst of to-device messages for a server that is gone can no longer fill the disk and stop everyone's sends. A heavy sender is held as soon as `shares.outbound` is full, and a request that exceeds both that share and 512 KiB gets a 413. A server that is stuck so needs `cairn budget free SERVER`.
- A full `shares.to_device` no longer drops room keys to keep the IDs of delivered messages, or for a flood to a device that is syncing. That flood gets its server a 429 instead. A heavy server that repeats older transactions may then have a message delivered twice. A tiny share no longer blocks a server's transactions. Dropped keys cannot be brought back.
- A clock that was ahead no longer keeps a room from being cut by age. Its messages of that time count as having arrived when the clock was put right. This also repairs rooms that are stuck, once the upgrade is finalized.
- An event's transaction ID may have at most 512 bytes. Longer ones could fill the disk.
- A room is also charged for its debts to absent servers, and for the parents of events at gaps.
- A server of one node that 0.5.0 founded with two keys in `signing.key` now starts with the mended file.
- A peer whose transactions are answered promptly no longer bars a cutover, whatever its events' dates.
- A remote member can no longer make a cut overrun the budget, and cost other rooms their history, through messages with very many parents and grandparents. Those are now weighed like pins.
- A cut no longer overruns the budget by copying events that still wait in the outbound log. It stops while the log is over its share, until the servers that are behind are written off, so such a cut takes some seconds longer.
- Replies in many threads no longer cost other rooms their history. Their indexes count as their room's messages once the upgrade is finalized, and a cut now frees all of them, where it used to leave those past the first few thousand. So rooms with many relations are cut sooner, and a cut can take longer. Rows that were left go at their room's next cut. History that was cut for them cannot be brought back.
- A room is weighed by what its messages take on disk, once the upgrade is finalized. Before, a room whose messages pack well could be cut for another room's flood, and a room's long messages hardly counted after a cut of its short ones.
- A cutover is refused if the old cluster has `federation.notaries = []` and the new one lacks the setting.

### Backups and nodes

- A damaged name of a fragment's file no longer makes the repair destroy the blob. One that was already destroyed must come from a backup.
- A `lost+found` no longer switches off the measuring of a node's disk, or breaks `--export`. `cairn status` names a folder that cannot be measured. **If a node showed 0 bytes, compare `du` with the budget and raise the budget before you upgrade:** that disk now counts.
- A log that was founded while the disks were missing no longer erases them when they return. The node stops and says what to do.
- A host with an empty or overlong label is refused. A cluster that has one starts again, and the node can be removed.
- A continuous backup confirms only what a restore from its directory would give. It ends if the directory is unmounted or emptied, does not start on a bare mount point, and writes deleted or unreadable files again. It saves changes of `cairn.toml`, and takes up replaced secrets. Delete any files that 0.6.0 left under a mount point.
- Backups delete nothing that an unreadable backup may need, keep a lost time that they could not compare, and survive 0.5.0's tidying. A failed run no longer keeps the disk full, and old clusters' files go.
- A continuous backup keeps the last backup of each day in UTC, so on its first day only the newest instant. After a long lag it keeps up to `--keep` less one more. The last backup from before `cairn upgrade finalize` stays until it is four days old, whatever `--keep` is.
- From level 7, a blob that the server has lost no longer stops backups: they save the rest, and warn.
- A first copy into an emptied directory no longer makes registrations fail.
- A killed backup or restore leaves no opened shard in `TMPDIR`. Delete any `.scratch-*` that 0.6.0 left there.
- From level 7, a removed machine is shut out even while other nodes are down. Those come back by themselves, unless they have also lost `nodes/NAME`: then copy `secrets/` and `cluster.json` to them. With no spare node, the cluster pauses for some seconds.
- The new cluster of a move rotates the signing key for a removal from the old one. A server that 0.6.0 moved from a cluster that had ever removed a node rotates its key once, after finalizing. `cairn move start` waits for a shutting out that is under way.
- `cairn node replace` spares the old machine only if the node has really run in this `nodes/NAME`. If you replaced a node from another machine that had such a folder, use `cairn key replace-secrets`.
- An export never has an old admin secret. If you added a node from a command machine after a removal, compare its `secrets/admin.secret` with the others'.
- Commands under `sudo` leave files to the directory's owner. Commands on a machine with no node learn the roster from the nodes. `cairn upgrade status` works with the first node down.
- Nodes with names listen on IPv6 too. Extend any firewall around the internal ports to it.
- `cairn node lost` does not count a node that has never run. `start.wait` also ends a wait for a dead node's ledger. The status counts a leaving node in its zone.
- A continuous backup no longer crashes at each start after its files were deleted. Under `sudo`, a backup runs as the directory's owner.
- `cairn node drain` waits up to ten minutes for requests that are under way.
- **`cairn restore --at` no longer takes credentials back.** Accounts, passwords, sanctions, admin rights, devices, keys, key backups and secret storage come from the newest backup that follows from the one you pick. `--old-credentials` gives the old behaviour, as to undo a deactivation. An account that was closed and reopened in between is named, and restored as closed. Such a restore opens every shard twice more, and needs a cluster at level 7, which any new one is. If you have used `--at` before, repeat the later changes of credentials.
- After a restore, a room finds a server that joined it since the backup, if any room knows that server or it makes any request. Each such server gets one small request for each room with no peer, 500 every six hours, which name no room or member. A known server that is down is tried daily. For a week, `cairn status` counts those rooms in a warning, and stays healthy. A server that an earlier release restored does not look: have a user of the other server speak.
- After a restore, an invite to a server that has gone no longer closes registration for an hour.
- A continuous backup confirms nothing while one of its files has been written over from its machine, also while it was stopped. Another machine's write is found in about 20 s. It uses an inotify watch for each shard. After `chown -R` or `cp -al` of its directory, its next start reads every file before it confirms. It also keeps up its heartbeats while it resumes on slow storage.
- A registration or a change of password that is open at a cutover no longer waits 15 s for the old cluster's backup. The new cluster's `backup.required` decides its answer.
- After a power cut, a single node notices damage to its last commit but one wherever it lies, and refuses to start. Commits that were already dropped cannot be recovered.
- Once the upgrade is finalized, a rollback of all nodes with their memory is noticed for two million writes a shard, in place of 65,536. That takes up to 4 MB a shard, and less under a small budget.
- `cairn verify` also checks each event's content against its hash, from room version 6 on, and names nodes whose fragments it could not check. `cairn key list` gives whole IDs in a pipe.
- Moving in from Synapse: `--accept uncopied-data` no longer lapses at an unrelated write, and "Writes waited" includes the time before the fence. A malformed push rule that Synapse had stored no longer breaks its owner's unread counts, also on a server that has already moved.
- **A restore survives a bad sector.** Each file of a backup has parity in `parity/`, from which a restore rebuilds it, and says so. That takes a sixteenth more space, at least 4 to 16 kB a file, and a second sync for each. Backups from the next one on have it, so leave room. Those that 0.6.0 took do not. 0.6.0 ignores that folder and does not tidy it: delete it if you go back for good.
- **`cairn restore --at` refuses if old passwords could come back unasked,** because a newer backup is damaged, or is of another history and has other credentials. It names the `--credentials-from` or `--old-credentials` that goes on. Scripts that restore past such a backup need that option.
- `cairn restore --at` notices every account that was closed and reopened once the upgrade is finalized. With an older backup, an account with no account data, that has since lost all its devices and gained a new password or sign-on link, is named, and leaves the rooms that it had left by the newer one.
- Another server's join waits for the continuous backup, for 50 ms or more and at most 15 s, so that a restore knows that server.
- After a restore or a move from Synapse, a device's first sync has `device_lists.left`. A lazy one gets the 5,000 newest memberships of a room that is too large to list, in about 2 MB.
- `cairn verify` also checks superseded state, which takes two more scans of each room.
- A returning node that answers the log's leader slowly keeps its turn. One that is paused or cut off now holds up the next for 8 s.
- After a live move from Synapse, a peer that still reached the old Synapse could miss a member's new device for good. Members whose devices change in the first 55 hours are now announced again, up to nine times. If you moved earlier, such a member's next change of devices mends it.
- A cutover during an unfinished removal has the new cluster rotate the signing key, even if the old one is switched off.
- Finalizing shuts out a machine that 0.5.0 removed even if `cairn key replace-secrets` was once run. That can cost one needless change of secrets.
- **Take a backup after the upgrade** if you have rotated the key since your last. Every new event now leaves room for its key's full ID, so a restore can verify even the largest. The largest event that a member can send is about 90 bytes smaller, and a member event about 600; larger ones get a 413. Events that an earlier release made cannot be changed.
- `cairn status` no longer suggests giving up several nodes together while it sees one of them run.
- A restore says when it has rebuilt `backup.json`.
- `sudo cairn restore` and `sudo cairn init` leave what they make to the directory's owner. After an earlier one, run `chown -R`.

### Moving in from Synapse

- The copy is compared with Synapse before the cutover. What differs is copied again, and what still differs is named by member (`uncopied-data`). Files that you fetch, and settings that you correct, after the first `start` now take effect. Each `start` and `cutover` takes one more pass over accounts and the list of uploads, outside the pause.
- Nobody gains access: a kicked member reads nothing later, a bridge's bot cannot be registered, dead registration tokens stay dead, and sanctioned accounts are pushed nothing.
- Redactions of redactions, large account data, a new name on its way to rooms, local echoes, and `enable_authenticated_media: false` come along. One member's odd data, or a quarantine during the copy, no longer stops a move.
- A ban or kick that Synapse still owed a server is sent. Protected uploads stay served, a dehydrated device is signed out, an erasure during the copy hides all that Synapse hid, and page tokens of several persisters skip nothing. Closing an imported account deletes its phone number and old password hash.
- Scripts may need more `--accept`: `registration-tokens` and `uncopied-data` are new, `sanctions` also counts accounts that were yet to expire, and accepting missing files or damaged rooms lapses when more are found.
- **Upgrade step:** a move that 0.6.0 began and has not cut over cannot go on. Run `cairn move abort`, and start again with a new standby. Synapse is unharmed.

If you moved in with 0.6.0, the upgrade hides later messages from kicked members, reserves the names of bots that had joined rooms, drops sanctioned accounts' pushers, and finishes erasures. A member with no password or sign-on link, and an end date that Synapse did not enforce, who has not been seen since the move, may also lose a pusher until their client sets it again. It cannot mend these, so check:
- Registration tokens (`synadm regtok list`): delete any that should not admit anyone by themselves.
- Whether a stranger has registered a bot's name or the notices user's. The first start logs "was in ... before its account was made" for such an account. Create accounts for bots that were only invited.
- If you fetched missing files or changed Synapse's settings after the first `start`: those uploads and passwords were not copied. Account data that took over 3 MiB in Synapse's table was dropped. They are still in Synapse's folder and database.
- A message whose redaction was itself redacted during the copy shows again. Redact it again. A name that was set just before the cutover must be changed again.
- Members should sign out any dehydrated device. A ban that a server had missed at the cutover was never sent to it.
- An upload that Synapse protected is quarantined if another with its bytes was. Lift that quarantine.
- After a live move, a device may have missed account data that changed during the copy. Clear that client's cache.
- A room of version 10 or older, whose power levels were redacted in the week before the move, can resolve a fork differently from its peers. Set its power levels again, and run `cairn verify --against SERVER`.

### Members, moderation and proxies

- A bulk redaction with `limit` takes the newest events by the timeline, counting those already redacted or compacted. No redaction takes what was sent after its order. The status has `rooms_with_gaps`, and counts names that must stay as failed. What was redacted wrongly cannot be brought back.
- After a logout, a new device with the same ID no longer loses its first messages (once the upgrade is finalized).
- Tags, push rules and `m.direct` are copied only to a room that the old room's tombstone names (once finalized). What was copied wrongly stays.
- **Copy `deploy/nginx.conf` or `deploy/Caddyfile` again.** Both passed some admin calls, Caddy logged reset links and answered 200 to what it dropped, and nginx refused long sync tokens.
- `OPTIONS /ready`, which HAProxy sends, gets the true status.
- A stranger's wrong passwords no longer stop a signed-in member, or a sign-in from an address of their devices. A confirmation no longer shows who has an email address.
- A kick cancels an invite on both servers, and also a repeat of it that is still waiting.
- A key claim whose client hangs up no longer freezes a front. A crowd of downloads takes bounded memory, at a cost of up to 64 MiB of cache in each front.
- A full `shares.to_device` refuses a second server with a 429, instead of dropping a syncing device's messages.
- A request that its client gave up no longer undoes a newer write, whoever sent either, and (once finalized) at any of its steps. Cost: writes to one account or one room's state can wait up to 3 s behind one from a node that has fallen silent, and each remote receipt takes a read.
- `/createRoom` finishes its invites after a crash or a cutover (once finalized), and stops them at a suspension. They now count against the limit on invites, as do joins and invites by `PUT /state`: it may give a 429, and invites past the first 50 follow the reply.
- A registration that a fault interrupts keeps its token's use (once finalized). For uses that were wasted, make a new token.
- A suspension also holds for a request whose body arrives after it. An OpenID token ends with a lock, and with its session.
- A quarantine hides a new remote copy at once, and copies stay hidden until the last quarantine of those bytes is lifted. Give earlier quarantines again to get the latter.
- `make_room_admin` gives every power in room version 12. An erasure takes the name from a restricted join, and spares readers who have since left.
- Single sign-on takes ID tokens with extra header fields, and survives a double click and a second tab. An approval covers only the keys that asked. `oidc.oauth_api = false` ends renewals at `/refresh` too.
- **A lazy-loading device hears of bans and joins** after a rejoin, a restore, a move from Synapse or a very long sleep, so it no longer gives room keys to a banned member. It hears of redactions too. Its first such sync is larger. A device that has already missed some must clear its cache.
- `device_lists` covers invitees (once finalized).
- A mention is pushed though chatter follows it, and a restart pushes nothing that was silenced. Unread counts go by a room's size at the time (once finalized), come with a room's account data, and clear at a receipt for a stand-in. The main timeline's receipt is always kept.
- A filtered sliding list hears of a kick, and the directory finds members with many rooms.
- One silent server no longer holds up other servers' files, or the listing of a space.
- Logs no longer quote the query of a pusher's URL. Delete old logs if your gateway's URL holds a secret.
- One remote user's malformed keys no longer hide the devices of their server's other users.
- Every member in a long `m.mentions` gets a highlight. `HEAD` of a download gives its length.
- A locked member's devices get no pushes. A shutdown also ends the invites and knocks of a room with no local member (once finalized).
- A request that its client gave up no longer brings back a deleted upload, or undoes a change of the budget. Once finalized, it does not link a replaced email address either, and two members cannot both keep one push key. Nothing records which earlier requests were late, so check such addresses by hand.
- `/pushers/set` refuses a URL with a malformed port.
- One malformed user ID no longer fails a whole `/keys/query`, `/keys/claim` or `/sendToDevice`. It is left out.
- A device hears of the redaction of a message that it sent since its last sync.
- A sliding list of invites hears which was withdrawn or declined.
- A `limited` timeline has its bundled edits and threads. One that has an edited or answered message now costs a call to the room's shard.
- The order of `/threads` no longer tells a banned member of later replies. Each page for a reader who is not joined reads all of the room's threads.
- A room with over 112 MiB of state syncs, without its largest state events (`large-state-syncs-in-part`).
- An invite reaches running devices when its sender is no longer ignored. For one that was missed earlier, ignore the sender and undo that.
- After finalizing: a cut no longer moves an edit or reaction out of its thread (a row for each, compacted with it); a member's receipts are kept past 200 threads of a room, until a cut; and redacting a name or topic pushes no invite again. Receipts that were deleted earlier cannot be rebuilt, and earlier edits are not indexed.
- **Upgrade step:** an approval by single sign-on, and now the account page too, needs an ID token whose `auth_time` shows a new sign-in. If your provider never sends that claim, which OpenID Connect requires, give its members passwords for those requests. Its clock must be within two minutes.
- A stranger who keeps guessing no longer stops a member's sign-in from a new address, or uses up their reset mails. Three of an account's ten tries are kept for addresses that have hardly tried that day, so one address has seven at once. A sixth mail is kept in the same way. This waits for finalizing. Limits by address count an IPv6 /64 as one.
- A password that is reset while it is being checked no longer confirms a request.
- A room's shutdown waits only for a bulk redaction that concerns it. After finalizing, only the member in whose name that redacts stays meanwhile.
- A bulk redaction with a `limit` that 0.6.0 began is finished after the upgrade.
- A signature of a user whose server cannot be reached gets a 429, not a 200 that drops it. Repeat any verification that was lost in that way.
- A cutover no longer breaks off the answer to another server's slow join.
- An admin's `PUT` of a user with too long a name makes no account. A closed account loses its status message and its invite to server notices. Finalizing clears the statuses of those closed earlier.
- In room version 12, the answer to a knock cannot make up the room's creator or a third server's events.
- A repeated request is confirmed only once its first try has reached every shard. Across a cut link, a repeat could leave a push key with its last owner, a freed address in use or new keys unannounced. A pusher that was set again could vanish, and that part waits for finalizing. Such a repeat now waits while a shard is away.
- A message that closely follows a member's join is pushed.
- While another server is down, its alias and its room's summary get a 502, not a 400 or 404.
- These wait for finalizing:
  - A quarantine hides copies that 0.5.0 or earlier stored. While anything is in quarantine, such a file is read twice at its first download.
  - A fault no longer cuts a new room's large first state short.
  - A creator who leaves by `PUT /state`, or gives up the power to invite, first has the room's owed invites sent. That request, and `/leave`, gets a 429 if they are still going out after 30 s. A server that puts them all off makes it wait those 30 s once.
  - A given-up change of the budget cannot undo a newer request for the size in force.
  - An approval to deactivate does not pass an erasure. A mail that is asked for again after `cairn key rotate` works.
  - A new device with a deleted device's ID is not shown that one's transaction IDs.
  - A device hears of the redaction of a message that it fetched, was pushed, saw in a bundle or read on another connection. A `limited` sync now has a stand-in for each redaction in its gap whose target the member can see, also before finalizing, so a device that slept through a wave of spam gets one for each message.
  - A thread's count drops when a compacted reply is redacted. That costs a row for each such reply until the anchor horizon. Counts of replies that were cut earlier cannot be mended.
  - Unread messages are judged by the size that their room had then, at any size. That costs 16 bytes a join or leave.
  - The next page of a space neither skips nor repeats a room that has moved.
  - A server whose join comes late hears of all our members' devices, 200 every five seconds after the first 200. A device that crosses its user's invite is announced.
- A node whose clock is behind no longer lets a given-up request undo a newer write across a failover. This waits for finalizing.
- A stranger's requests no longer void a member's link for adding an address. This waits for finalizing.
- A remote file that its host sends with gzip is unpacked before it is served. One that is damaged, or compressed in another way, gets a 502. A file that is cached already stays compressed until it is evicted or purged. Every outgoing request now sends `Accept-Encoding: identity`.
- A lazy-loading sync that spans over 250,000 changes of state now lists bans and departures, unless the room also has that many memberships. It then costs two lookups for each member.

### Crowds and overload

- One member's unfinished uploads no longer fill a front's memory.
- Large requests that only wait, such as idle sliding syncs or key queries to a silent server, no longer hold up others' large requests.
- One slow picture no longer stops thumbnails. They are made in up to two child processes for each front. A picture that needs over 20 s of a processor gets none.
- Members take turns at downloads, fetches of remote files, link previews, password checks and requests to another server. A client's read stops when it hangs up.
- A crowd of key queries no longer holds up sends. A query for over 100 local members gets a 429 if it has had no turn in 20 s.
- A slow download goes on when its file leaves the cache, by fetching the file again. If its server no longer gives the same bytes, it breaks off.
- A request to another server no longer fails at once when it follows a large download by over a minute.
- Cancelled downloads no longer stop forwarding during a move. Both clusters need this release for that.
- An OAuth refresh gets a 503, and never a 429, from a front that is short of memory.
- A crowd of large replies no longer takes gigabytes on a front, or half a gigabyte on a shard worker. A member has four first syncs being read at a time.
- One address's flood of TLS handshakes no longer delays others' connections, and one member's files no longer take a front's whole time.
- A crowd of writes no longer makes a server answer none of them. Under more `/createRoom` or `/sendToDevice` than it could do, with clients that gave up and tried again, it did only wasted work. Now every member's write waits its turn until it has written. It gets a 429 at once if its line is 10 s behind, or if it still waits 20 s after it came. So a burst that used to be served slowly can now get 429s. Sends, and clients' other requests at a front except syncs, are also refused after 20 s in a queue. Both the front and the shard worker need this release.
- Snapshots and sealing no longer take several times 60 MB in a shard with many large messages.
- Slow uploads hold up no other upload or remote file. A front takes 1,024 transfers at once. While it is gathering 96 MiB of them, or 12 MiB for one member or server, files are stored in shorter chunks, which can waste more disk.
- A transaction's part of over 1 MiB may be as deeply nested as a small one, even if it is not in canonical JSON.
- Closing a link between processes no longer logs `negative file descriptor`.
- A front's memory no longer creeps up. Each worker gives freed pages back once a minute, which takes it a few milliseconds, and a call to a server or push gateway that cannot connect no longer keeps its request in memory for up to half an hour.
- One member can no longer make a front take gigabytes with `/hierarchy`, `/keys/query`, or a long ignore list. A page of a space also ends at 2 MiB of links. A member who ignores over about 200 users has eight reads of history at a time.
- A read of the log that fails after its caller has left is no longer logged as an error.

## 0.6.0

**To upgrade,** back up with the old release, stop every node, install this release on every machine, and start them all (the steps).
It stores format 6, which earlier releases refuse, and does not start while their nodes run. A single node that never served after its upgrade to 0.5.0 ("The log does not answer") has lost nothing: this release mends its log.

Before you start it:

- In a checkout, run `scripts/install` after `git pull`. It now compiles two small modules in C, and needs no root: without a compiler it fetches one, which takes about 400 MB for a while. Systems other than Debian need Python's headers. A wheel is now for one architecture.
- A move from 0.5.0 to a 0.6.0 standby is refused. Upgrade the old cluster first, and then move.
- Upgrade a retired cluster together with the one that it forwards to.
- **A server with a public name now trusts `matrix.org` for the keys of servers that do not answer.** Set `federation.notaries` to choose others, or to `[]` for none. With any notary, keys are no longer taken from a room's servers, so joining an old room may need a notary that you have listed.
- **A storage node that is down for a day is evicted,** and its data is rebuilt on the others. If it returns, it erases its data and rejoins. Set `eviction.after = "0s"` to keep dead nodes.
- A server that is at its budget can lose a few percent of its oldest messages at the first start, as some space is now set aside for the newest history. Raise the budget first to avoid that.
- Stop a single node cleanly. Its first start checks the old log, and refuses one that is damaged or lacks commits.
- The first start judges again what 0.5.0 showed or hid at gaps, so some messages appear and some are withdrawn. A join that had no answer in 0.5.0's last hour is finished if it was by invitation, and otherwise taken back.
- Copy the examples in `deploy/` again. The proxies logged access tokens on errors, so delete their old error logs. The alerts use new metrics.

New:

- Moving in from Synapse, stopped or while it serves. Members stay signed in.
- `cairn node drain` and `resume` move a node's work and clients to the others before it is stopped.
- Zones say which nodes share a rack or site.
- Continuous backup, with `cairn backup --follow`. A restore then undoes no sign-out or change of password that was confirmed while it kept up.
- Calls through a TURN relay or LiveKit.
- Rolling upgrades. With three storage nodes or more, this is the last upgrade that stops all nodes. Later releases are installed one node at a time, and you can go back until you run `cairn upgrade finalize`. Install each release in its own directory.
- Email addresses, with which members sign in and reset a forgotten password.
- Single sign-on through an OpenID Connect provider. That also turns on the OAuth 2.0 API.
- Moderation: admins can suspend or lock a member, redact a user's messages that are not compacted, take a room over, and shut one down. A report keeps an event of up to 4 KiB for five days, even if the event is redacted.
- `GET /_cairn/admin/v1/tasks` lists unfinished background work, with its progress.

Scripts and programs:

- After `cairn node remove` or `replace`, the admin secret, Prometheus's token and the signing key are new. Give Prometheus the new token, and copy `secrets/` and `cluster.json` again to machines that only run commands or backups.
- SIGTERM drains a cluster's node, so stopping it takes 2 to 16 s longer. `/ready` gives 503 on a drained node. A cluster's node refuses connections while it starts, where it held them.
- `cairn restore` signs every device out softly, and closes registration. Add `--keep-sessions` to keep tokens valid, and run `cairn user reopen-registration` afterwards.
- `cairn backup --to s3://...` is refused. It used to write the backup, with the signing key, to `./s3:/`: look for one, and delete it.
- `cairn move cutover` is refused if the rest of the copy would take over 2 s, or if sends are already late. Run `cairn move start` first, and run either again if it exits with 1. `--long-pause` accepts a pause of up to 30 s.
- `cairn budget room ID` with no option only shows the room's rule. Add `--reset` to remove it.
- `/_synapse/admin/v1/event_reports` lists only reports of events. The others are at `room_reports` and `user_reports`. An unknown `order_by` for users gets a 400. Locked users, also those that a restore locked, are listed only with `locked=true`.
- An invite, join or knock that gets a 502 because the other server's answer was lost can take effect later. Kick the user to cancel an invite, or leave to cancel a join or a knock.
- The state that one member adds after the upgrade may take a tenth of the budget. Past that, their joins, invites, new rooms and state get a 403. `cairn budget member USER_ID --reset` starts the count again. A join that a later leave ends gets a 409. One that another try of the same join ends gets a 429, and can be repeated.
- `/createRoom` refuses an unknown local invitee before it makes anything, and succeeds if a remote invitee's server fails.
- A delayed event (`org.matrix.msc4140.delay`) gets a 400, where it was sent at once.
- `coop.kettleworth.late` is gone from `unsigned`. A sync can have stand-ins for redactions beyond its timeline's `limit`.

Security:

- `erase` redacts an account's events for later joiners, also for accounts that were erased earlier. A closed account with an empty profile counts as erased.
- A redacted message's edits are no longer listed, and a device that falls behind hears of every redaction.
- A message that waits for a missing parent is shown only if its auth events allow it and it follows no waiting ban. A waiting redaction erases nothing. What 0.5.0 erased wrongly stays so.
- Backups are readable only by their owner, and are encrypted if `CAIRN_RECOVERY_KEY` is set. Give an empty directory when you first set it.
- With no notary, a forged key is no longer taken while its owner, or a server that would object, is briefly silent. An objection is stored, and outlasts its server.
- An invite, knock or leave is no longer undone for a member when it crosses another member's first join, except in two cases.
- Leaving an unanswered join no longer gets a 403 or 429 when a retry delivers the leave first.
- A knock just after a leave waits for the other server to hear of the leave.
- A machine that is removed, or replaced by another, loses its access, also to the other cluster of a move. A removal voids unused invitations. One that an earlier release removed loses it at the next removal, or by `cairn key replace-secrets`.
- A quarantine hides copies of the file too.
- From room version 12, an invite's preview shows only events that verify.

Behaviour:

- History is cut by room and weight, and no longer oldest first across all rooms. Quiet rooms keep more, and one room's flood takes no other below half of its share. A room that grows too fast for the budget is frozen.
- `history.min_age`, `history.anchor_min_age`, `media.max_age` and `shares.*` belong to the cluster. Of all nodes' values, the one that keeps most counts.
- Offline devices no longer get another server's transactions refused. When `shares.to_device` is full, the server that holds most loses its oldest messages, and the member gets a notice.
- A single node refuses to start if its log is gone or has lost commits. It used to start without those writes.
- After a power cut, an even cluster of four or more nodes starts without one silent node. `start.wait`, off by default, lets any majority start after that time.
- Sends go on for longer while a dead node cannot be evicted, as in a cluster of three. Each of the two other disks then needs room for half of the budget.
- By default a node runs no more workers than its memory allows, at 0.75 GB each.
- A write whose effect a bug breaks is refused, or the effect is kept and `cairn status` names it.
- The server notices sync tokens from before a snapshot of its memory was restored. `next_batch` is longer, and can change in a sync with no news.
- With the same number of workers, a cluster uses about a tenth less processor time, and holds replies sooner to save it. Under load `/sync` and other servers hear of events about twice as late as before, within the same longest holds, and typing and receipts can take 0.4 s longer. Lower `sync.longest_hold` and `federation.longest_hold` to favour latency.
- Each storage node of a cluster runs one more process, for its ledger, on internal port 7408. Some clusters also get more shard workers by default, such as two on each of twelve 4-core nodes, which takes about four more cores and 3 to 4 GB in all. Set `processes.shard_workers` to keep the old number.
- Every node sends to other servers. Shards move less often, and with a shorter pause. A node whose host takes much of its processor time gives up its shards and its sending.
- The budget holds with hundreds of thousands of blobs, as a node counts their size. After a start it stores none until it has looked at each file: about 5 s for 650,000. Repairs give way to live events, and so take longer under load.
- A front that is short of memory answers a large read with a 429, where it was restarted. Standbys keep about 2 bytes for each anchor in memory.
- `cairn verify` is several times quicker in large rooms. Fragments that are deleted from a running node are rebuilt within seconds.
- A move's copy costs less, and slows while the old cluster's requests are late.
- An event stays owed to a Synapse until that server shows it. That costs Synapse one request for up to ten events. If its proxy blocks `/backfill`, its default rate limit holds delivery to about 22 events a second.
- A gap that is larger than the inbox is filled from its oldest events, so later messages are no longer shown first. A withheld parent that comes afterwards is placed ahead of them.
- When a gap closes, events that were soft-failed only because of it are shown. After a gap, Cairn may send an `org.matrix.dummy_event` as one of the room's members.
- A ban ends our member's invite on a Synapse outside the room, and a knock that a Synapse refuses ends here.
- A backlog for another server holds up no other room, and is never given up after ten minutes. Updates of keys go in batches. A server whose request failed here is woken.
- On a busy machine, each node of `cairn up` gets as much processor time as one that was started by hand. `cairn status` says when a node that is down still runs on this machine.
- On an overloaded front, a sync's `timeout` runs from its arrival, so clients give up less often. A front that begins to send to a server opens one connection, where it opened two. After many nodes die, their sending goes to fronts that were not sending.
- A crowd of syncs, history reads or pushers no longer stalls a shard. `cairn status` is not healthy while requests wait over 10 s.
- Unread counts follow members' own push rules, and no longer stop at 100 events or threads. A count that is still being worked out comes in a later sync. Invites show on iOS, and count in the badge. A notification that its gateway fails for a day is given up.

## 0.5.0

This release only fixes bugs. Those that are still open are the known issues.

**To upgrade,** stop every node, install this release on every machine, and start them all (the steps).
It stores format 5, which earlier releases refuse. A node that is left on an earlier release shows as down: upgrade it, and do not declare it lost. At the first start, SQLite engines are restored from the vault once, and each shard checks its rooms' filled gaps, which can change a room's state to the right one.

Before you start it:

- **If your push gateway is on a private address, set `push.allow_networks`.** `federation.allow_networks` now covers only other homeservers. For previews of private pages, or a peer that links to its files on one, set `media.allow_networks`.
- A node refuses a malformed entry in `federation.old_keys`. If yours held a line of `cairn key export`, that private key was published.
- Leave `shares.*` as they are for this restart. At later ones, a raised share waits until history has room for it, where it used to cut. `cairn status` names the budget that it needs.
- A node refuses `shares.to_device = 0`, with which other servers' room keys were dropped.
- Edits by hand to `cluster.json` are undone from its new copy, `cluster.spare`, and from the second start a node refuses a changed `secrets/signing.key`. Emptying every `nodes/` no longer resets a server: create a new directory. Do the same for one that an earlier release created and never started.
- A cluster that was moved or restored into a directory that already had a `secrets/signing.key` has been signing with that key. It takes a new key into use, publishes the earlier ones as old keys, and keeps that file as `secrets/stray-*.key`.

Afterwards:

- Run `cairn verify`, and check your rooms' power levels, join rules and bans. Takeovers, forged events and resets that were already accepted stay.
- If you ever put a server back from a copy of its directory and then backed up to the same place, take a new backup. The older ones can serve one member's upload as another's.
- Check the devices of members who changed a password during an outage.

Scripts and programs:

- `cairn up --budget` counts only when a cluster is created. Change a budget with `cairn budget set`. A raise never sets the shares aside at the cost of history. To accept that cut, give the same size with `--yes`.
- `cairn node add`, `node remove` and `restore` refuse a script if they would cost history, and name the budget that avoids it. `--yes` accepts the loss. Every command refuses an empty argument.
- `cairn node lost` and `replace` refuse a node that is only paused, so kill a hung node first. `node remove` and `move cutover` first read every fragment, and take longer.
- `cairn compact` and a room's `--keep` spare the last 30 minutes, or `history.min_age` if that is less. A script that must cut newer messages gives `--at-once`, or `at_once` over HTTP.
- One member's events may take a twentieth of the budget in 30 days, and at least 1 MB a day. Past that they get a 429. `limits.rate = false` lifts this, with the other limits.
- `PUT /_cairn/admin/v1/budget` refuses a field that it does not know, such as `dry_run`.
- A full server that warns that nothing is set aside now refuses uploads, where it cut history for them. Raise its budget, or accept the cut.
- A user or server that has left a room gets `checkpoint_ref` in the compacted answer, in place of a checkpoint that covers later events.
- A 501st device, a 21st key backup and filters past 512 KiB are refused, where the oldest used to be deleted. A program that signs in at each start must sign out, or reuse its `device_id`.
- An account's keywords and wildcard patterns may have 8,000 characters in all. A larger set that is already stored goes on working. A filter's list of types may have 400 wildcards, and `/sync` refuses a stored one with more: upload a smaller one.
- `/publicRooms` leaves out `room_version`, `encryption` and `allowed_room_ids`: ask `/room_summary`. A device with no name has `"display_name": ""`.
- `/createRoom` refuses a canonical alias other than its `room_alias_name`. A room that has been replaced cannot be upgraded again until its tombstone is emptied. Members cannot redact a server ACL.
- A file also counts a disk block on each node against `shares.uploads`, and superseded topics, names and custom state keep their content, in the floor. A cluster writes up to about 64 MB of filler through etcd each day.
- An unverified ban, ACL or encryption event restricts a room only if it is in the state at our join. Others wait for their key: set `federation.notaries` to get the keys of servers that are away.
- A restore takes a new signing key into use, so other servers take nothing from the restored cluster until its name leads there. Keys that are made from now on have IDs of 56 characters, and are published under a second, short one too.
- After a restore, registration waits until shared rooms have caught up, for up to an hour. `cairn user add` works meanwhile. An account that proves to have taken a lost one's name is locked until an admin sets its password. That call must say with `keep_data` whether to keep what it had stored.

Security:

- Any member's server could make up a key for another and act as its users, admins included. A key from a room's servers now proves only the state at our join and the history before it. Signatures that others added in our name are not passed on.
- No key is taken on others' word for a server that answered lately, and an admin's server keeps its say through a day's absence. An unverified ban also holds across a gap.
- In rooms of versions 1 and 2, a server could take a room over, or read a private one, by reusing an event ID. A member event with no state key was accepted from anyone.
- A demoted or banned moderator could redact new messages, and a banned user's server could lift the ban, inject state or have messages shown through a gap.
- A node's death during a password change, `/logout/all` or a deactivation left devices signed in. Open requests, syncs and pushers now end with their sign-out, and neither a paused node nor a slow proxy brings a device back on Synapse. For that, each update of a member's keys takes a transaction of its own.
- `cairn key replace-secrets` shuts a removed machine or a leaked `secrets/` out of a stopped cluster, other than a standby. It also aborts a move, and ends forwarding from the other cluster of one. Only after it does a rotation mend a leak.
- Wrong passwords are counted once for the cluster. `cairn user add` never changes an existing account. An empty admin secret no longer opens the dashboard. After a restore, a lost account's name is not free to take.
- Redacted text is not served after a compaction, from a late answer or in a retried push, and leaves etcd's files within two days.
- Former members, newcomers, invitees to a space and other servers no longer read what history visibility or a ban hides. An upgrade keeps encryption whose event was redacted.

Lost data, and clusters that did not return:

- A write that was held up in a cut or slow link or a paused node no longer runs after its repeat. Once the server sees that a client or another server has hung up, that request starts no write, wherever it waits. One that has begun to write is finished. So is a join, knock or decline through another server, unless the membership changes before its event is sent.
- A member's decline gets a 429 while their join is on its way to the room's server. A join first sends an unconfirmed decline again, and is then refused if it needed that invite. For what remains, see `crossed-handshakes`.
- A client that lost the answer to a refresh gets a soft logout, and keeps its keys. So does a request that is open over two refreshes. An expired token can sign out.
- A node that was cut off and declared lost can no longer take the lead on its return, and erase or stop what the others acknowledged since. With one of three lost, `cairn node lost` now rebuilds the log, which can take half a minute.
- A node that was declared lost and comes back keeps what it held in `nodes/NAME/set-aside`, where it used to erase it. That is outside the budget, and `cairn status` names it until you delete it.
- If one node of three has lost its log and another's was damaged while stopped, the log is rebuilt from the third, if the damaged node can tell (`two-copies-differ`).
- An interrupted `cairn node add --export` can be run again, and exports are synced.
- A server whose join reaches us late hears of our members' new devices. A node with no route to other servers leaves them to the other nodes.
- Synapse's clients hear of a member's last sign-out, though Synapse was away at the time. A long queue of events is paced, as Synapse dropped most of it. That has limits (`cut-before-delivery`), and delays other rooms (`paced-backlog`).
- After `cairn move abort`, the standby goes on forwarding requests.
- `cairn move cutover` returns only once the old cluster has erased the signing key.
- The log starts again when one machine is lost while another restarts or joins, when a node cannot read a file, and after a power cut in a removal. Missing mounts found no empty server. A cluster that was shrunk to one node can grow.
- A node that can call no other's supervisor gives up its shards, where it used to fill the log and stop all writes. Calls go round a firewall that rejects them, as round one that drops them.
- Another server's read of history that has waited 50 s gets a 429 with a retry time.
- After every disk was full, the cluster no longer waits two minutes to start again.
- One flipped bit in one node's etcd, SQLite engine, `cluster.json` or signing key no longer loses data. A node with a dead disk stops, one whose workers' ports are firewalled gives up its shards, a hung etcd is restarted, and a full or replaced node blocks nobody. A start on a full disk says so.
- `cairn node remove` waits until every fragment has moved, and keeps the log's quorum. `can_lose` counts fragments. A cutover hands over only if the new cluster can read every blob and holds the server's key, and the old one then stops signing.
- `cairn node replace` keeps the fragments that it finds, and neither it nor `node lost` takes a node that any other can reach. A single node's log has checksums, and a server that was moved or restored refuses a changed key. A passing fault costs no message between shards, and a node that is in touch with only a minority gives up its shards. A node whose disk is full or hangs can be removed. A backup taken under a wrong clock no longer stays the newest, and a retired cluster refuses one.
- History is no longer cut by a restart, a move, small uploads, a frozen worker or one machine's wrong clock, and a lowered budget keeps what fits. Slow large bodies no longer pass the budget.
- A server that was written off is sent the messages of ours that it missed, compacted or not, which can delay new ones to it by ten minutes. Joins and fetched history no longer take the disk past its budget.
- Members' to-device messages are not dropped for room: their sender gets a 429 first. An item that a server keeps refusing, or an oversized one from it, blocks nothing else. Pushes are tried until their gateway is back. Avatars in use are never deleted.
- A remote message whose parent and state nobody gives is shown behind a marked gap, and a room that is stuck so no longer blocks its server's other rooms. What cannot be shown waits past 30 days, unless `shares.inbox` is crowded.
- A message that merges two which crossed during our join no longer stops the room.
- One join, or one member's keywords, filters or ACLs, can no longer stall a shard or a cluster. Long keys in a sliding sync no longer fill a worker's memory.
- Caches and buffers stop growing when memory runs short, so unread replies no longer crash a front on a small machine. Refused uploads and downloads no longer stay in memory for half an hour.
- A server whose uploads far exceed their share compacts, where it refused every send. A node behind a cut link is still measured, if it has a worker that the others can reach.
- A first sync that needs over 50 s goes on at each retry, where it started over for ever.

Wrong answers:

- A filled gap, a rejoin or many unmerged forks no longer reset a room's state, and a peer's false state is corrected when its gap closes. A blank copy of an event gives way to the true one.
- A sync marks an event that may belong in an earlier gap with `coop.kettleworth.late`.
- What a member said in a gap is shown though they have left since, also after a failover. State whose key came late stays off a fork beside it.
- Past the anchor horizon, expired messages stay away and new ones are shown. A server gets an error for a message that cannot be told from an expired one.
- A device that was offline until a redaction was compacted is sent a stand-in for it, beyond its timeline's `limit`.
- Members can redact their own messages at any age, for which the floor keeps 8 bytes of each that is compacted. `/timestamp_to_event` marks every compacted date, and `/event` for an expired ID lists the shared rooms' checkpoints.
- A sync misses no message across a kick and an invite, a cutover or a sliding window, repeats none after a rejoin, and clears state that resolution removed. Room keys come before their messages. Unread counts follow a stored read mark.
- An unban that we learn of at another member's join is no longer synced as the old ban, whether or not a device had synced that ban.
- Heroes are a room's first members. An ignored user's withdrawal of an invite shows nothing of theirs. matrix-nio can list devices and the directory. Odd pictures get thumbnails, other servers' `multipart/*` files can be fetched, and a huge integer breaks no space.
- Presence follows a user's most present device, counts sliding sync, outlasts a failover, reaches a server as soon as it joins, and ends with the last shared room.
- A refused push holds up no later one, and a phone's badge falls after a failed push or a failover. A count that falls by muting or ignoring reaches every device.
- An invitee can read their invite and accept it at once, and its push names the room. A refused knock, a repeated old invite and a failed invite of ours no longer linger. Our aliases and listing follow another server's upgrade. Typing ends with a leave or ban.
- Compacted mentions stop counting as unread, and a syncing device is counted afresh after a compaction, also if a failover came with it.
- A transaction whose receipts have no space to await their readers' joins gets a 429, for up to a minute in an hour, before they are dropped. So does one with a member's redaction of an expired message, while their server does not answer about that message.
- An unread message counts behind any number of silent events, if it came after the upgrade. Counts go on past 100, unless a push rule of the member's silences events in the room. A count that rises by unmuting is sent at once.
- A restored room catches up before it takes sends, and `/sync` marks the gap. A lost session gets a soft logout. State that a key newer than the backup signed comes back by itself.
- A change of name, a deactivation or a new device reaches a room whose join it overlapped. An upgrade, a kick, an unban or `/createRoom` can be repeated after a lost reply.
- A join to a public or restricted room past version 1 that fails here is taken back on the room's server. An invite that another server is slow to sign does not undo a later kick, even if its user has knocked since.
- A quick rejoin of a restricted room gets a 429 while its leave is on its way, where it got a 403 or a 502 (but see `restricted-rejoin`).
- A decline that met an outage is sent when the room's server is back.
- A retried invite sends the same event, so a slow first request no longer leaves a user on Synapse unable to join (but see `late-invites`). A different invite of that user gets a 429 while one is under way.
- A restored server publishes up to 256 keys that it had lost, and 1,024 key IDs are kept of each other server.
- A restored room also catches up from a server that it had only invited. A join gets no 404 while one of its servers is merely away.
- An invite or its withdrawal is not lost when it crosses a join, a knock or a leave. A banned server learns nothing by repeating an old join or knock.
- `cairn status` is not healthy while a shard is silent, counts a dead node's disk, and never dates history in the future. A file whose data is lost gives a 404.
- A backup succeeds with a node down. `cairn move abort` and `cutover` refuse a standby, `cairn verify --against` raises no false alarm, and a full budget still refreshes tokens.
- `cairn move start` and `status` name a copy that lags or crawls. A verified copy that stays under 30 s behind no longer keeps `start` and `cutover` waiting for ever: they go on with `is_caught_up` false, and the cutover holds writes until it has caught up, for up to 30 s.

## 0.4.0

**To upgrade,** stop every node, install this release on every machine, and start them all
(the steps). Earlier releases refuse a directory that this one has started.

- **If your budget is over half full, raise it.** Uploads, queues and an outage now have shares set aside,
  so messages and the floor get about 56% of the space in a cluster and 60% on one node, where they shared 82% with uploads. A server that holds more keeps it all, and sets
  nothing aside, until you run `cairn budget set`. Multiply the budget by 1.5, or by 1.1 with `shares.uploads = 0`. If uploads take over a fifth of it, raise `shares.uploads`, or new ones are refused.
  Under 54 GB, one member's key backups and account data may now grow only to a part of the budget. What is stored stays.
- An age in `history.min_age`, `history.anchor_min_age`, `media.cache_age` or a command needs a unit, and `6m` is refused: write `6min`.
  At a terminal, commands that destroy history ask first, unless given `--yes`.
- A node now refuses a setting that cannot be right, and names the fix. If yours had `registration.shared_secret = "none"`, anyone could
  make an admin: delete the line, and look for accounts that you do not know.
- Other servers, push gateways and previewed sites are looked up in `/etc/hosts` and DNS only. List in `/etc/hosts` any that you reached by mDNS or LDAP.
- Delete `sync.prompt_replies_per_second` from your settings, if you set it. Replies are now held by load.
- etcd must be 3.4.14 or later. Upgrade Cairn first, and etcd afterwards if you wish.
- `cairn move cutover` refuses a new cluster that lacks the old one's certificate or some of its settings. Scripts that mean that add `--force`.

Fixes for members and other servers:

- A sync token from a future that was rolled back is noticed, so a restore hides no events or to-device messages.
- With malformed `notifications` power levels, which room versions before 10 allow, a mention of the whole room could corrupt it. A write is now
  committed whole or not at all. Each shard repairs such rooms when it first opens. Run `cairn verify` afterwards: it now checks anchors too.
- A redaction sent as a state event needs the power to redact. Changing state from `1` to `true` is a change. An integer past 64 bits is refused.
- A late event from behind the anchor horizon no longer shows compacted messages again. A join keeps state events that have over 20 parents.
- A failover or an outage of this server no longer leaves needless gaps, and running clients learn of an event that is sent for one. Backfill no longer shows what a banned user said behind the ban.
- Paging back no longer repeats an event that a filtered sync had shown, or one that another server's false depth had moved.
- Other servers get whole copies of what their departed users saw, in rooms of any size.
- Forward extremities no longer slow a room without limit where no member of ours may speak.
- One room's error never fails a sync. State carries `unsigned.prev_content`, so an accepted direct chat becomes one in Element.
- A room with nothing after its cut shows the notice, and not a blank page. A member's syncs and filters are bounded in memory.
- Pinned messages and the roots of live threads survive compaction, and a compacted message can be redacted.
- No longer acknowledged and lost: an invite that crosses our last member's leave, a receipt ahead of its reader's join, and a to-device EDU for over 2,000 devices.
- A repeated leave by a room's last local member succeeds during a failover.
- Redacted topics and reasons leave invitees' syncs and the disk. A message that was only cited as an auth event is served to other servers redacted.
- Invites, to-device messages, knocks and keys count against their origin, and expire. Large invites can no longer stop a sync. Stored ones are shortened to 8 KiB.
- Rooms with dead or re-keyed servers can be joined with no notary, and keep their encryption and bans.
  Without a key they fail safe, and neither stall nor end scrollback. After the upgrade each shared room is compared once with a peer, to take up state that earlier releases dropped.
- Events that wait for parents or keys, and refused events, count against their origin. History shows in a room whose founder has left.
- A failing push gateway no longer delays a member's other phones.
- A server that was away gets the bans, withdrawn invites and redactions that it missed, and costs no history meanwhile. An HTTP 400 no longer
  discards to-device messages, and an outgoing receipt survives a failover or a cutover.
- A healthy server is not written off for a restart, a pause, a wrong clock or a network outage of this one, unless that outage fills the outbound log.
- Bursts of key queries and downloads stay within a stock Synapse's rate limits. Every SRV target is tried, and broken DNS delays only its own domain.
- Unfinished requests and slow readers are bounded in memory, by address. `Upgrade: h2c` is ignored,
  pipelined requests are all answered, and an unsupported endpoint says so.

For operators:

- The budget holds through daily snapshots, parallel uploads, remote media, redactions and a move. Uploads, queues and the loss of a minority no longer cost history.
  `cairn budget owners` lists who holds what, `cairn budget free` deletes it, and `media.max_age` expires uploads. `cairn budget set` works on a standby.
- `cairn backup` and `cairn restore`: online, incremental and verified, onto any number of nodes and either engine.
- Runs on etcd 3.4 to 3.6, and on Python 3.11 to 3.14. `cairn up` exits if no node can start.
- A node refuses another cluster's directory, and `cairn status` says why a shard whose blobs are gone cannot open.
- `cairn status` is not "healthy" over damaged rooms or unverified state, and warns of a budget that the disks cannot hold. New alerts tell of compaction starting and history shrinking.
- A move's copy catches up with a busy room under a small budget, where the cutover could wait for minutes. A first copy slows down while the old cluster is short of CPU.
- An outbox message that cannot be applied is logged and set aside, and no longer holds up two shards. RocksDB keeps its filters and cache after a restart.

Speed:

- A cluster commits to ledgers, and keeps etcd for ownership. That halves the median reply.
- Shards are placed by load and the speed of each machine. On twelve or more nodes of 4 cores, each runs one shard worker by default, down from two.
- A long-poll is answered at once while its front has CPU to spare, and a reply costs half as much. A front that is nearly full, or busy on a busy machine, holds replies for up to 0.45 s, and for less if they are few. Sliding sync shares its rendering between members.
- A killed node's shards are taken over while its lease runs out, and its clients are shared among the nodes that have the same TLS certificate. `cairn status` stays ready while a shard moves by load.
- A member who is minutes behind is served from the front's memory, also across a failover. What a front lacks it reads ahead, for all the member's rooms at once, and pages no longer get slower as a room ages. A page that reaches `to` has no `end`.
- Events leave for other servers at once on a quiet server, and cost a room's owner the same however many servers it has.
- A room's owner spends 13 to 20% fewer instructions on an event, and writes three rows for a message where it wrote four or five.
- Under steady load packing takes less CPU, and RocksDB's compactions about half. A busy shard's snapshots no longer take its owner's time.
- `/state_ids`, `/state` and `/send_join` share their work between askers at different events.
- An idle node takes 225 to 238 MB where it took 375, and under overload members' sends no longer wait behind other servers' transactions.
- New settings: `tls.group` and `processes.tick_ms`. `scripts/install` prefers Debian's Python, which is faster; set `PYTHON` for another.

## 0.3.1

**To upgrade,** follow the usual steps. No format has changed. A cluster now sets aside
300 MB a node for its log, up from 280, as a flood could take more than that. If your budget is full and under 10 GB a node, first raise it by 20 MB
for each storage node, or that much history is compacted.

- Fixed: for 3 s after a device's first sync, a dead shard could hold up the news of its other rooms.
- Sends resume sooner when a node dies at peak. TLS handshakes run beside a front's event loop, and on a front that is
  behind, `/sync` gives way to waiting writes for up to 15 s.
- Compaction on a busy server takes about half the CPU for packing. The admin API lists rooms in the cheapest order to visit them.
- A table that is still being written to keeps compacted rows for up to a day, even after `cairn compact`. They take at most
  1/128 of its shard's share of the budget.
- "More than a minority of the disks is gone" is logged only once a second look agrees.

## 0.3.0

**To upgrade,** stop every node, install this release on every machine, and start them all
(the steps). It cannot run beside an earlier release. The data needs no conversion,
but earlier releases refuse a directory that this one has started.

Fixes for members and other servers:

- Members of a busy room catch up after an outage. They could fall further behind, until compaction passed them.
- A read receipt from another server is saved before its transaction is answered. A failover or overload could lose it.
- A failover during `/keys/claim` no longer uses up a second one-time key.
- `/messages` and `/timestamp_to_event` no longer skip a gap that closed while they waited for it.
- An event that a late link moves is no longer given twice, even in a long walk back, and a sync that it has moved out of is `limited`.
- Gaps before rejected events, and cuts behind very old tokens, are now marked. A gap that was filled during a read is no longer skipped.
- `/messages` goes past a gap whose servers are too slow. It gave an empty page, which clients took for the start of the room.
- A room goes on past a parent that nobody supplies, behind a marked gap.
- A device that syncs only every few minutes gets its slow rooms too, and a lazy-loading sync over a very long gap gets the new member count.
- A pin that was renewed during a cut is kept.
- A saturated front keeps taking new connections, and drops a history read whose server has hung up.

Fixes for the operator:

- A front could hang whenever another one on its port started.
- A cluster on too few cores could fail to be founded, for good.
- Shards and the lead of the log leave a node whose link is slow, and `cairn status` names it.
- Restoring a shard on a busy worker is several times faster. A node that returns takes shards only after 5 s.
- `cairn compact` rides through a failover, and leaves no work behind when it is stopped. On a shard that is still taking
  events it frees only what it cut.
- `cairn status` says when its line for history is old, and `--json` has `history.as_of_ms`.

Costs:

- A cut, and a survey for `cairn status`, no longer cost more as a room grows.
- One room takes more traffic, and a server with a backlog is answered sooner.
- Member lists, first syncs, key backups and to-device messages for many users cost less.
- A new SQLite engine takes less than half the disk for events that are waiting to be sent.
- A shard worker keeps up to 76 MB more, for pages of history and member lists.

## 0.2.0

**To upgrade from 0.1.0,** stop every node, install this release on every machine, and start them all
(the steps). The two releases cannot run side by side. The data needs no conversion,
but 0.1.0 refuses a directory that this release has started.

- The governor keeps more history under a flood, and a cluster sets aside 280 MB a node for its log, down from 340.
- `cairn compact`, history reads by other servers and bursts of new TLS connections give way to live events.
- Fixed: after a cluster's small budget was raised, writes stalled for up to 20 s at a time until the nodes were restarted.
- Under overload, new work waits in bounded queues behind what was accepted. After a long wait it gets a 429.
- A `/sync` is passed to the front that holds its session, so a proxy costs less. Fronts listen for this on internal ports 7474 to 7499.
- A parked `/sync` takes 47 KiB, down from 120. `sync.longest_hold` is now 0.45 s.
- Calls between two nodes that cannot reach each other go through a third.
- Fixed: a saturated front took almost no new connections.
- Fixed: "Fatal error on SSL protocol" was logged when a connection was given up during its handshake.
- One room takes more traffic, and slows down much less as it gains members. Rooms with readers keep about 140 bytes more for each member.
- Fixed: while another server was away, compacting a busy room held up its sends for most of a second.
- Fixed: a `/sync` that overlapped a new read receipt could give neither it nor the one before.
- Large clusters are faster: all workers share transactions of the log, and shards move off a worker that is running late.
- Fixed: a busy room could stay far behind after its missing parents had been slow to fetch. A parent that nobody has
  is now asked for at growing intervals.
- Fixed: one timeout while fetching a missing parent could leave a gap in the timeline.
- Fixed: members whose servers were away during a join to a remote room now appear when those servers return,
  and their events are accepted.
- Fixed: a gap stayed open if its server dropped the connection on `/get_missing_events`, or failed on `/backfill`.
- Fixed: paging back from a `/sync` could repeat an event of that `/sync`.
- Fixed: a download lost its end if the other server closed its socket without ending TLS.
- Compaction keeps the parents that a slow server needs to accept our events.
- A transaction that carries room keys is answered after one commit, not one for each key and another for its events.
- A transaction of many megabytes is no longer parsed whole.
- Link previews, off unless `media.previews` is set.
- `/versions` lists Matrix up to `v1.17`, whose predefined push rules Cairn already had.
- `/joined_members` leaves out a missing name or avatar, as the specification's schema requires. It used to give `null`,
  so a program that reads those fields must allow for their absence.
- `/members` at the very start of a room gives its creator. It used to give nobody.
- A first sync after a restart, `/timestamp_to_event` and `/keys/changes` read much less. History stored by 0.1.0 is
  searched by date as slowly as before.
- Fixed: `cairn move start`, run from a copy of a moved-into cluster's directory in which no node had run, gave the next
  cluster a placeholder for the server's name, so that it refused every token.
- A move's handover holds sends for less time, and forwarded requests spread over all the new nodes. `/sync` resumes up to 4 s after it.
- `cairn init --standby` needs no `--server-name`, and `cairn status --json` gives each shard's `placement`.
- A queue of events from a server that was away for days drains several times faster, and behind live events.
- Superseded topics, names and custom state lose their content once they are behind the anchor horizon.
- A shard worker's caches take about a third of the memory that they did.

## 0.1.0

The first release: a clustered homeserver with a disk budget, compaction and live moves. The
README lists its limits.
