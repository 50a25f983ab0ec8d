# A write that was on the wire outran the news that its client had left

**Found by** an independent tester of the core, a model, with a cut of one link for 0.6 s. A developer then showed it with a congested link, after the fix for the cut.

**How it showed.** A client gave up an unban after 0.5 s, repeated it through another node, and banned again. When the link recovered, the ban was lifted: five times of five.

**Cause.** [A withdrawal](abandoned-write-at-start.md) travels behind its call. After a cut the kernel resends the first lost packet alone, and a slow link keeps the two as far apart as they were sent.

**Fix.**

- While a withdrawn call is unanswered, its connection is reset as soon as the kernel has had to resend. That drops the call, and the connection's other calls are repeated.
- A command that may be a request's first write names its sender. If that sender's last one on the shard came by another connection, the shard first has the front answer a roll call, which comes behind any withdrawal.
  The sender's later commands wait for that, so none can overtake it (`cluster/shard/late_calls.py`).
- A request that came from the other cluster of a move counts as coming by that connection, and the roll call is passed on along it. Without that, a relay that delayed the link by 1.2 s showed the same loss.
- Publishing or blocking a room, a room's rule of retention, setting presence and deleting backed-up keys are now commands, so that this covers them.

**Cost.** A round trip to the front for a command whose sender last wrote to that shard through another front. One sender's such commands take turns, and wait up to 3 s behind one whose front has fallen silent.
Messages are no commands, and pay nothing. A worker keeps up to 8 MiB of recent senders.

**Options that lost.** Refusing such a command, so that its front checks and asks again: a member who wrote through two fronts at once could starve. An age limit on calls needs clocks that agree.

**Test.** In `tests/cluster/test_hung_up_clients.py`, the cases of a call lost on the wire, a slow link and a slow link between clusters, each seen to fail without its fix. On three nodes the cut then undid none of five writes, and congestion none of three. The case with the relay passes too.

**Beyond this fix.** A write that got no answer may still apply if its sender writes nothing newer on that shard. The roll call also [covers typing and receipts](typing-in-a-slow-link.md), and goes back over one forwarding only.
