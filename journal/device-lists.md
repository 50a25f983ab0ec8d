# Device lists without a row for each pair, and without a copy of remote keys

**Problem.** When a device changes, everyone who shares a room with its user must hear, here and on
up to 2,000 other servers. The options below were reasoned about, not measured against each other.

## Telling people

| Option | Cost of one change |
|---|---|
| A row for each local user who shares a room | The sum of the rooms' sizes |
| One server-wide log that each `/sync` filters | Every sync pays for every change on the server |
| A marker in the stream of each of the user's rooms | The number of the user's rooms |

We chose markers. Other servers need the union of those rooms' servers, or one that shares a hundred
rooms would hear a hundred times. No shard knows that union, and an operation must not wait on other
shards after it has written. So the change commits an *errand*, and a front gathers the servers and
queues one EDU. Renames and deactivations reach rooms the same way, and a test kills every node just
after a rename is acknowledged.

**A wrong guess.** Errands were first "at least once, and harmless to repeat". They are not harmless:
a slow front could queue an old cross-signing key after another front had queued the new one, and that
EDU has no sequence number to expose it. Queueing now deletes the errand in the same step, and does
nothing if it is already gone.

## Remote keys

Storing remote device lists means tracking `prev_id`, resynchronising after gaps, and noticing every
way in which updates stop, such as the last shared room being left and joined again. Any slip serves
a stale list, and someone cannot decrypt. Clients keep their own copy and ask only when told of a
change, which is when ours would be out of date too. So we store nothing and pass each query on.

The price is one request to the remote server for each local device that asks, and no answer while
that server is down, when no one-time key could be claimed from it either. If large encrypted rooms
make this heavy, share the answer among queries that follow the same update.

## One-time keys

Deleting a key in the commit that hands it out is not enough for "never twice". A client that missed
the reply to an upload sends the same keys again, and one claimed in between would come back. Each
device therefore keeps 8-byte digests of its last 200 claimed keys.
