# `erase` hid no message

**Seen.** After a deactivation with `erase`, a later member and a Synapse that joined later read the full text (`outside/erased_messages_stay`). Only the profile was emptied.

**Fix.** Every shard keeps a row for each erased member, with its own position when it heard. A member who was joined by then, or at the event, reads the event whole. A server does if it had a member there at the event.
Everyone else gets the redacted form. Current state and the events that others are judged by stay whole, since a room with an emptied `m.room.encryption` would be a different room for its newer members.

| Option | Why it lost |
|---|---|
| Tell only the member's rooms | A forgotten room is in no list |
| Ask the member's shard at each read | A call for every page of history |
| Hide from everyone who was not joined at the event, as Synapse does | The specification lets those who could read it before the request go on reading it |

**Wrong guess.** That the timeline was the only way to the text. The test asks eleven routes, and found the old display name and topic in `prev_content`, and in the past state of `/sync` and `/context`. A joining server also got them in the auth chain.
Those are rendered once for all readers, so replaced state is redacted there for everyone, and older members see the old name only in the timeline.

A second reader, a model, found one more way: an erased member's topic that was rendered while it was current stayed whole in the caches after it was replaced, and later joiners got it in `/sync` and `/context`.
A shard now notes which such events it has rendered, and outdates its rendered state when one enters or leaves the current state.

**Cost.** One point read for each of our own members' events that is read from the past. Not measured.

## A deleted message kept its edits

`/relations` gave the edits of a redacted message (`reports/deleted_message_keeps_its_edits`). The one function that lists an event's children now leaves them out, at every level.
A message that is redacted after its compaction has no record to mark, so its bundle is marked. Redactions of compacted messages that 0.5.0 took left no such mark.
