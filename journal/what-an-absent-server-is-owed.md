# What an absent server is owed

**Problem.** A server that failed for a minute was owed only each room's newest events, and was to fetch the rest. Reproductions, some
beside a real Synapse, showed what that loses.

| Seen | Cause | Now |
|---|---|---|
| A banned user stayed joined on their own server | Synapse asks for the ban's parents, and we refused a server that had left the room | A server that we put out may read up to that event. It could read all of those before |
| Of two withdrawn invites, one arrived | One removal was kept for each server and room | The room lists its removals, and each debt says where it begins |
| A redaction never arrived | Synapse fetches ten events behind a tip, and a cut could take the redaction | Redactions are listed and sent too. Cuts keep them, with two generations of parents |
| One HTTP 400 lost up to 100 to-device messages | During catch-up a 400 counted as delivered | See below |
| A receipt was lost at a cutover | It was only in memory | It is a row in the log, so it outlives a crash too |
| One peer's 503s cost up to half of all history | The log held a copy of each event for a minute | See below |

The refusal did not need an outage: any ban whose parent came from a third server could meet it. So the right to read comes with the removal, not with the catch-up.

## Where to keep redactions

Parking each one with the absent server, like a to-device message, is the obvious way. But every old public room has dead servers, and one
redaction in a room with 1,000 of them would be 1,000 copies. So the room has one small row for each redaction, and one for each absent server.
The price is that in a room with a dead server our redactions stay through cuts for 30 days.

## A 400

Retrying for ever lets one bad event block a server, and dropping the transaction loses its innocent parts. A proxy's 400 looks like the server's own.
So after a 400 or 413 we send an empty transaction. If that fails too, the server is simply down. If it passes, the content is at fault: the
transaction is halved until one part is left, which is dropped, with a warning, after six refusals. A proxy that passes empty bodies and refuses
all others would still lose data, at one part in about 7 s.

## The log's bytes

We first meant to give the log a share of the budget, and write peers off when it filled. On a small budget that would write off a peer
after a few seconds' outage. Storing a reference in place of the body removes the cause: a row is about 60 bytes, whatever the event.
[The first design](outbound-cursors.md) rejected references because every poll would have opened rooms. With pushes the bodies are in
memory, and only a new owner reads them back. A cut copies into the log the few that it is about to drop.

With 63 MB sent into a 250 MB budget while the peer answered 503, 208 of 208 sampled messages now stay readable. The share remains as a bound, for
to-device messages.

## Who loses when the share is full

At first the server that held the most lost its oldest. So a member who flooded one absent server pushed out other members' room keys for it.
Now the sender with the most parked on the shard loses their oldest, for the server where they have the most. Choosing the server first and
then its heaviest sender would have been defeated by a flood spread over many servers. Two details matter:

- A batch is parked before anything is dropped. Otherwise a flood's first batch is paid for by those who were there before it.
- The log draws on the same share. Nothing is dropped while what is parked is under half of the shard's own part, so a full log cannot take the last key.

An absence is charged to its server, and ends at the next retry if nothing is owed. Debts are not charged: they cannot be dropped, so dead servers
would fill a small share for good. There is one for a room and a server with a member event there, and they are measured with the floor.
