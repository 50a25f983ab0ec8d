# A Synapse lacked its own user's event

**Known as** `synapse-differs-on-a-member`. It was seen once, in a run whose record was not kept, so these cases fit it but are not proved to be it.

**Cause.** An event that came by `send_join`, `send_leave` or `send_knock` went to every server but the one that made it. If the answer is lost, Synapse neither stores the event nor asks again. With another member in the room, it kept the older membership until some later event cited the new one. A quiet room has none.

A real Synapse showed two cases in their first runs. The answer to a second member's join of a restricted room was lost. And a decline that it had given up reached us after another member's first join.

**Fix.** That server is sent the event too, if it has another member in the room. One that has it already ignores it. Nothing new is stored or called, so it acts at once.

**Wrong guess.** Its decline was thought to cross its own first join, as ours can. Synapse takes a room's changes of membership in turn, so the join waited for the decline.

**What is left.** An event that crosses a server's first join reaches it with the next event, or with the merge that follows within about a minute.

**Two races are Synapse's own.** The load of handshakes showed them, and a stock Synapse as the room's server has the same outcome. The specification gives handshakes and transactions no order.

- An invite overtakes the kick before it. Synapse applies the kick last, and does not show the invite. Waiting for the kick's delivery would make that rarer, but Synapse acknowledges a transaction before it has applied it. That was not tried.
- A member's leave is still on its way when another member joins and leaves. The join's answer brings the first back on Synapse, which is sent nothing more.

**Tests.** `tests/membership/test_handshakes_of_a_resident.py` and `test_synapse_loses_a_race_with_any_host.py`.
