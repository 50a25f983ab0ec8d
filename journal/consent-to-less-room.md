# History's room shrinks only by consent

## The problem

The governor cut whenever history exceeded its room, whichever of the two had moved. Testers of 0.6.0 lost 3 to 58% of their messages to a move, an upgrade, and four kinds of change of nodes.
Consent was a question that some commands asked. It was stored nowhere, and nothing tied it to the change that followed.

## Options

| Option | Verdict |
|---|---|
| Ask in the commands that did not | Mends two of six. An upgrade, and an eviction that is called off, have nobody to ask |
| After an unasked change, cut nothing until the operator agrees | A full server would stop taking sends over a new front's process logs |
| After such a change, let the room be whatever is stored | A server that is full of young messages would never cut them |
| Store the room in bytes before parity | The floor has a price of its own, and the room follows the floor, so the row would change all the time |
| **Store the terms, and price the same data under the old and the new** | Chosen |

The others were reasoned about, not built.

## The design

`c/room` holds an `Entitlement`: budget, staying nodes, shares, whether those are set aside, the number of the release's arithmetic, and any room kept beyond what they give.

- **A consent overwrites the row** with the new terms, in the commit that makes the change, guarded on all that was judged.
- **After any other change** the meter carries the old room over at the new prices. History keeps that, or what it needs with the usual 3% to grow, whichever is less. So cuts for growth go on, and no series of changes can ratchet the room up.
- The meter works this out at each reading. The governor stores it only once all shards have settled, as one that has just opened may count too little.
- **The governor checks its terms against the log** before it freezes or cuts. The roster and the view reach a front by different ways.
- **Unknown terms,** after a move or an upgrade from 0.5.0, give up to a tenth more room, or the room with nothing set aside if that is more. A move that needs more is refused.

`c/room` and `c/proxies` are written at level 6 too, since an upgrade is judged before it is finalized. 0.6.0 reads neither. After going back and forth the row may be out of date, which can only withhold a cut.

## Cost

One read of the log for each weighing of the rooms. Kept room comes out of the unused shares, so uploads and then sends may be refused sooner, and the status says so.

## What a tester of the first version found

- A budget that a front of 0.6.0 lowered left no record, so the cut was withheld and sends stopped. Only that command lowers a budget, so a smaller one now counts as consent by itself.
- Kept room lies in the idle shares, and floods were excused in the same space again. After a move, history reached 87% of the space, and uploads were refused. Kept room now comes off what can be excused.

Both have tests in `tests/budget/test_consent.py`.
