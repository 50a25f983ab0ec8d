# An unbanned member read less than on Synapse

**Found by** a tester of moving in, a model, once.

**How it showed.** A member who was kicked, banned and unbanned lacked two messages that Synapse had shown them.

**Cause.** It is no fault of the copy. With `shared` history Synapse pages up to a member's last leave, and an unban is one. So it shows what was said after the kick. The specification allows that only to someone who joins again.

**Outcome.** Nothing changed, and the manual lists the difference.

**Test.** `tests/importing/test_a_random_life.py` now ends every life with that sequence, and checks each reader's pages against the specification's rule.
It also asks `/event`, `/context`, `/relations`, `/threads` and `/state`, and signs a peer's requests for events, states, backfill, devices and profiles. In eight lives the peer's answers were all equal, and every other difference had one of three reasons, which the manual lists.
