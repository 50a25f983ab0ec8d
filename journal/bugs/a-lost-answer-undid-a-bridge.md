# A lost answer undid a bridge, and a new member could make none

**Found by** a tester, a model: `lost_answer_undoes_bridge`, `new_member_cannot_bridge` and `third_server_undoes_bridge`. No release had bridges.

**How it showed.** In each, a returning Synapse's next message lifted bans on every server.

| Case | Cause | Fix |
|---|---|---|
| A proxy lost the answer that held the bridge | A server that had taken no span was given none again, so that spans could not crowd out its events | It is given them from the first that cites one of its extremities. After three such answers they take only half of each |
| Our member had been replaced meanwhile | Only present members were tried as senders, and they had not joined at a span's old state | Those who were joined at that state are tried too. The span is empty, and never shown |
| The room was frozen, or catching up after a restore. The tester had only read this | The refusal counted as final until the next cut | A bridge is small and rare, so it is made in a frozen room too. After a restore the pull gets a 429, and is repeated |

**What is left.** A third server can deliver a message after the bridge, whose only child is a state event of ours. We have dropped that message, so Synapse could take our event only as an outlier, and the late message becomes an extremity with an old state. A span cannot cite it in advance: Synapse takes no event whose parent it cannot fetch from the sender. Keeping every such message is what the full share forbids. Pushing our event again later would only race that server's next message. It is part of `full-share-resets-synapse`.

**A later fix** keeps not every such message, but only the parents of our state events, and theirs (`rooms/outbox/essentials.py`). A cut lists the event as it does a redaction, so it is pushed and Synapse takes it in full. The bodies are packed, and share a room's allowance with its redactions, which come first. So a stranger who writes large messages before each of our state events has no more kept than half of `shares.outbound` takes. That bound was at first for each room, and a tester, a model, had thirty rooms keep a quarter of the budget. It is now divided evenly among all rooms.

With a real Synapse the ban then stayed in 8 runs of 8, against 0 of 3 without the fix. It does not help where a plain message of ours is the child, which the expected failure now shows (3 runs of 3). Keeping those too would be keeping the path. And by my reading, the backlog's first messages are forks until its last have come. The cost is one more read of the state events that a cut passes while a server is away, and that those few messages can be fetched by ID for up to 30 days after a cut. It needs level 7.

**Tests.** `tests/federation/test_state_after_a_thirds_message.py`, `tests/rooms/test_bridges.py`, and `test_a_third_servers_backlog_does_not_undo_it`, which passes since [0.8.0](../bridges-over-a-cut.md#the-remaining-cases).
