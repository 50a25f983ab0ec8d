# Unread counts and push with no write for each member

**Problem.** A message notifies every local member of its room, and the largest rooms have tens of thousands.
A plain message may take 350 bytes of disk in all, and one room must take 2,000 events a second.

| Option | Verdict |
|---|---|
| A row for each event and member | Reasoned only. The cost grows with the room |
| Running totals for the room, and an offset for each member | Reasoned only. Constant cost, but threads need a total each, and members with their own rules need those rules copied to every room's shard |
| A short stored log of verdicts for each room | Reasoned only. A put and a delete for each event, to hold what the timeline already holds |
| Count the newest events when asked, and let fronts carry the count forward | Built |

**Choice.** The shard judges an event once, by the predefined rules. A front adds one number to each reader's
count, and looks at single events only for a reader who spoke, was mentioned, sent a receipt or has rules of their
own for that room. Mentions alone are stored, so that one is not lost behind newer chatter.

**The price.** Counts stop at 100, and a change of rules applies to events that are already unread. A keyword is
not counted once it is more than 200 events back.

**A wrong guess.** The first version went to the shard whenever a receipt did not clear the room, expecting that to
be rare. In a busy room a receipt is nearly always a few events behind. Fronts now recount from their tails.

## Pushers

A room's shard does not know who has a pusher. One front syncs on behalf of each such user, through the same tails
as a real device, and calls the shard only when their count has risen. The sync token is the durable cursor, so
failover and moves needed nothing new. A user with a pusher costs about as much as a device that syncs once a second.
That has not been measured at 60,000 users.

## Presence and device lists

Both must reach everyone who shares a room with a user. Both travel in the streams of that user's rooms, so the cost
follows their rooms and not their audience. That needs an index from user to rooms, remote users included. For forty
rooms of two million membership events it would be a second copy of the member lists, so only encrypted and small
rooms are indexed. In a profile of `everyday`, looking remote users up in that index for presence took 2% of one shard
worker's samples and 6% of the other's, so it is now cached.
