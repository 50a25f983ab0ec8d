# Cuts wait for gaps

**The problem.** A cut makes a peer's word for a gap's state final, and frees the messages that the gap has soft-failed. The proofs for that show only that a bounded disk must do so at last. A second reader, a model, pointed out that Cairn did so at once, even to save a few kilobytes.

**The choice.** The governor plans its cut as before. It then asks those rooms for their first undecided event (`rooms/compaction/undecided.py`), and leaves out the steps that would pass it. What those steps would have freed is excused, as a flood is: it lies in the unused shares of the classes (`Sharing.spare`).

| Question | Answer |
|---|---|
| Can a withheld parent stop compaction? | No. All rooms together get half of what can be excused and floods leave, which is up to about a tenth of the space. Beyond that, the room that would keep most is cut |
| Can it cost another room its history? | No. The spared steps count as freed, and no step outside the first plan is taken |
| Can it use up the others' wait? | The smallest are served first, so it takes many small rooms |
| Does it cost uploads or queues? | No. What they use is no longer unused, so the next weighing cuts the room. The media cache has less |
| What happens when the gap closes? | The room waits for `history.min_age` more. Otherwise a pardoned message would be cut within seconds of being shown |

**Options that lost.** None was built.

- **Keep the soft-failed bodies behind the cut.** That passes the first test, as the verdict changes. But the message is then in no timeline, so no member sees it.
- **Correct states behind the cut.** It needs every event's links and the rejected state events' bodies, and the checkpoint over the false state is signed already.
- **Wait on the shard, up to a number of bytes.** The governor would then cut other rooms instead, or count the room's messages as growth and freeze it.
- **Have ordered cuts wait too.** Any server could then keep a room's messages past its `--keep`, by withholding one parent. Most large rooms have a gap for good.

**The cost.** One more call to each shard in a weighing that would cut, and at most a row for each room. A server with gaps that never close uses more of its budget. It needs level 7.

**Since then,** cuts [keep the graph](cuts-keep-the-graph.md), so the second of those options was built after all. The wait stays, as only it gets a pardoned message read.
