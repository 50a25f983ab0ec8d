# Auth chains showed member events that history hides

**Found by** a reader of the code, a model. Another model then showed it with a test.

**How it showed.** In a room with `joined` history, a server got every earlier name and reason whole: in its join's answer, from `/event_auth`, and beside a state that it may see. Synapse does the same.

**Cause.** Chains were served in pages that all servers share, and nobody judged them. A member event that we hold with no state around it was also whole for whoever asked.

**Fix.** If a room has ever hidden its history, a replaced member event in a chain is judged as `/event` would judge it. Its ID and signature cover only the redacted form, so it still verifies. These stay whole:

- current members, whom the asker shows;
- every other type of event, above all a revoked email invite, whose key authorises the invite that cites it;
- a membership whose proof a redaction would take, as in room version 8;
- an event by or about a user of the asker.

The chains wait for level 7, as they need two new calls.

**Cost.** Each answer makes one more call to the shard. In such a room, a chain's pages are not shared, and 512 replaced members take 19 ms of CPU instead of 5 ms, or 64 ms if the asker has had 100 users there. If a resolution makes a hidden event current again, the asker has it without a name. What was served cannot be taken back.

**Options that lost.** Serving a chain by the rule for hidden states: that takes a revoked email invite's key, and it was [far too slow](a-hidden-state-held-its-shard.md). Redacting by the visibility alone would keep pages shared, but a server keeps its copy, and could lose names that it may see.

**Test.** `tests/federation/test_hidden_members_in_auth_chains.py`. A real Synapse and a second Cairn join by such a chain there.

**A regression, fixed in 0.8.0.** A member event was judged only where it was sent, but it is also the state at later events. So a Synapse that joined had no name for the sender of a message that its member could read. It is now whole, in `/event` and `/backfill` too, if it is in the state at any event that the asker may see. That is tested where the room can open to the asker, at changes of visibility and of its users' memberships, and where the event was replaced. Serving chains whole again was simpler, and would have brought this leak back. The cost is one search of the asker's users for each page that hides a member.
