# A knock just after a leave was told "you are already in the room"

**Found by** a model that repeated joins, leaves, knocks and invites between three nodes and a Synapse, while killing nodes. Requests to Synapse were delayed by up to 0.3 s. In one run, 8 of our 42 answered knocks got this 403. Synapse's own users met it too.

**Cause.** A joined member's leave is answered at once and delivered in a transaction. The knock's handshake overtook that.

**Fix.** For 10 s after the leave, a refused knock is tried again, as a join is just after an invite. Waiting for the outbox instead would miss a server that acknowledges an event before judging it.

**Cost.** A true refusal in those 10 s comes late. If the leave takes longer to arrive, the other server's 403 is passed on.

**Test.** `test_a_knock_waits_for_the_leave_that_it_has_overtaken` failed before the fix, against Cairn and Synapse.

**The same runs** made 1,201 requests through ten kills of one to three nodes. Of 130 comparisons after healing, three differed. In each, Synapse's user had withdrawn a knock, which Synapse sends to no server. That is now in the limits.

**A run after the fix** made 2,196 requests through nine kills, and none of our 109 answered knocks was refused. One of its 117 comparisons found a knock that stood after a leave had got a 200.
That was [another bug](knock-crossed-a-first-join.md), which needs no kill.

**A second reader, a model, checked that limit** against the source of Synapse 1.167.1, without running it. It holds while Synapse is outside the room. `remote_rescind_knock` makes no request, and stores the leave only as a local outlier.
So a withdrawn knock and a standing one look the same to us. Dropping knocks after some time would drop standing ones too.
