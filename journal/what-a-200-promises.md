# What a 200 promises, and who pays for it

A server never repeats what we have acknowledged. Scripted peers found things that got a 200 and vanished, and also the
opposite fault: a server in no room could have us keep anything, until members lost their history and their sends. Each
fix for the first makes us keep more, so they were designed together.

## Invites that cross a departure

For a room that we were in, we signed the invite and waited for it to come again by `/send`. If our last member left
first, it never did.

| Option | Result |
|---|---|
| Always show it at once | Anyone could show invites that the room would refuse, and a quick accept would meet a room that has no invite yet |
| Judge it during the handshake | The inviter may still abandon it, and has not stored it yet if we fetch its parents |
| **Keep it beside the room** | Chosen. It is handed to the user in the step in which we leave, and judged after 30 s if no copy comes |

Handing over from a periodic job was simpler, but one transaction can hold the kick, the invite and its withdrawal, and the
withdrawal must find the invite. A sibling: after the room's shard said that we had left, the user's shard could still say
"joined" and drop the invite. The handshake now waits for that message.

## Large invites

1,500 invites of 190 kB made one message of over 256 MiB between two processes. The receiver closed the link, so the victim
never synced, and a bystander's send took 51 s. There are now three independent bounds: 8 KiB a preview and 2 MiB a user;
a topic's first update travels in pages; and a reply that is too large fails only its own call. In the same script the
victim's sync gets a 200 and no send takes a second.

The front merges the pages before anyone sees them. Applied one by one, a later position could have gone into a sync token
while a room with an earlier one was still on its way.

Reading every operation's reply type found others that were bounded in count but not in bytes, at 64 KiB an item: relations,
threads, the state beside `/context`, a space's children, bans in an upgrade, and key queries.

## To-device messages

Refusing an EDU means refusing its transaction, and Synapse then retries the same one for ever, with the server's events
queued behind it. So the limit of 2,000 devices is gone for remote senders, and one bad message costs only itself.

The hard case is a full share. Abandoned devices fill it in ordinary use, so plain refusal would end with nobody able to
send a room key. Plain eviction lets one sender flush everyone's keys, as the old 32 MiB inbox did. Space now comes from
the heaviest holder, who is itself refused unless it has messages over a day old. Eviction waits for the lender to say that
the class is full: a lender that is only out of reach must cost a retry, not a message.

Each message costs one more row, an index by payer. Delivering and acknowledging 20,000 on one shard took 497 to 507 µs
each before and 489 to 537 µs after, in three runs on a busy machine, which shows no difference.

Whether a server is a stranger is asked on the front, and remembered for six hours. Asking about the sending user alone was
cheaper, but then a full strangers' share would stop a large honest server as soon as one of its users wrote from outside.

## Keys

Keys cannot simply expire, since those of a dead server are the only proof of its old events. Nor can the fetch say whether
they matter: every server's first contact is a request. So they are provisional until some room has had a member from that
server. Rooms note such servers on their own shard, and the keys' shard asks every ten minutes. A message from the room to
the keys' shard would have made every first join wait for a second shard.

## What went wrong on the way

- The first version acknowledged and dropped a stranger's message that could never fit its share. The reproduction passed,
  and printed "3000 accepted". Strangers now get a 429 for those too.
- Revising previews after a redaction was registered as an effect that the revision itself waited for, so the reply never came.
  The test passed, slowly, because its client retried. It now makes one attempt.
