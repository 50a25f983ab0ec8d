# The old Synapse hid a new device from a peer

**Found by** a tester of moves, a model. It was first seen after Synapse's federation senders had been killed, and two models traced it separately.

**How it showed.** A member added a device just after a live cutover. A peer whose requests still went straight to Synapse never learnt of it: it lacked 22 of 91 devices after 150 s.

**Cause.** The fence stops only writes. Cairn's first update names a predecessor that the peer has not seen, so the peer fetches the list. The old Synapse gave the old one, which the peer kept.

**A wrong guess.** The killed senders had nothing to do with it. The peer's log showed that every update which Synapse owed had arrived, and the missing devices were all from after the handover.

**Fix.** Each member whose keys change after a live import is announced again in nine rounds, from 30 s to 55 hours after the cutover. Each makes peers fetch the list.

| Option that lost, all reasoned | Why |
|---|---|
| Make Synapse's reads fail | It answers from its caches |
| Name the predecessor that each peer knows | A peer with no copy of the list still asks |
| Announce when a peer first reaches us | Its first message would already lack that device, and its workers resolve names one by one |

**Cost.** Up to nine more updates, and fetches by each peer, for each such member. A peer can lag for twice as long as it went on reaching Synapse.

**Test.** `tests/importing/test_keys_are_announced_again.py`.
