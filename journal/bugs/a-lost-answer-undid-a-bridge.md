# A lost answer undid a bridge, and a new member could make none

**Found by** a tester, a model: `lost_answer_undoes_bridge`, `new_member_cannot_bridge` and `third_server_undoes_bridge`. No release had bridges.

**How it showed.** In each, a returning Synapse's next message lifted bans on every server.

| Case | Cause | Fix |
|---|---|---|
| A proxy lost the answer that held the bridge | A server that had taken no span was given none again, so that spans could not crowd out its events | It is given them from the first that cites one of its extremities. After three such answers they take only half of each |
| Our member had been replaced meanwhile | Only present members were tried as senders, and they had not joined at a span's old state | Those who were joined at that state are tried too. The span is empty, and never shown |
| The room was frozen, or catching up after a restore. The tester had only read this | The refusal counted as final until the next cut | A bridge is small and rare, so it is made in a frozen room too. After a restore the pull gets a 429, and is repeated |

**What is left.** A third server can deliver a message after the bridge, whose only child is a state event of ours. We have dropped that message, so Synapse could take our event only as an outlier, and the late message becomes an extremity with an old state. A span cannot cite it in advance: Synapse takes no event whose parent it cannot fetch from the sender. Keeping every such message is what the full share forbids. Pushing our event again later would only race that server's next message. It is part of `full-share-resets-synapse`.

**Tests.** `tests/rooms/test_bridges.py`, and the expected failure `test_backlog_undoes_a_bridge.py`.
