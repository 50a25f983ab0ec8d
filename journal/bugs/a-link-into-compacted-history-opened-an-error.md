# A link into compacted history opened an error

**Found by** a tester in Element Web 1.12.38, a model: `compacted_link_shows_error`.

**How it showed.** A link to a compacted message, or "Jump to first unread message", opened "Failed to load timeline position". A reply's quote said that the message may not exist.

**Cause.** `/context` answered 404, and Element shows nothing of that reply.

**Fix.** It answers 200, with a notice under the requested ID, the events after the cut, and the signed answer. `/event` and the federation API keep their 404, since programs take what those give for the event.

**What lost.** Doing so for every `unknown_or_expired` ID. That may be a reply's parent which is still on its way, and a client that holds a notice under an ID drops the true event. A notice under another ID fails in the same dialog. So past the anchor horizon only the member's own read marker gets one.

**Test.** `tests/client/test_links_into_compacted_history.py`.
