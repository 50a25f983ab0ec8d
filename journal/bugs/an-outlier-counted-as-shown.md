# An outlier counted as shown

**The problem.** Behind a proxy that blocks the three [exact questions](../owed-until-shown.md#the-design), the others paid a debt. They also count an event that Synapse holds only as another's parent.
If it then dropped our push, its users missed the event. The model peer showed this every time.

**The fix.** Such an answer lets the room go on, and pays nothing. The room's shard keeps a *doubt* for that event and server, and a cut leaves a copy.
The event is pushed again at once, and then whenever its age has doubled, until an exact answer, 30 days, or a full share. A doubt also ends when both servers know that they have parted, since no push can show the event then.

**Cost.** Under 20 more pushes and one row for each event in doubt, and only behind such a proxy. If it lets `/backfill` through, [only the last of a batch](../one-question-for-a-window.md) is in doubt. If it blocks every question, all are. Repeats go beside the window, one page at a time for a server, at about 30 events a second.

**Options that lost.**

- *Setting the event aside,* with no new table. A debt is one number for a room, so every later event would be tried four times a day, and each write-off would replay them all ahead of live events.
- *A child that nobody else gets,* which Synapse stores only if its parents are in the timeline. It adds an event to the room, and needs a member there.

**Found on the way.** Each event that stepped aside put off its room's next try, so a busy room never had one. The earlier date now stays.
