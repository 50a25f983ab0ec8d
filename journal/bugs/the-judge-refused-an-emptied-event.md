# The judge refused an event that a cut had kept without its text

**How it showed.** One run of seed 301 broke `saved` with "an event came back changed". A scripted server had asked `/event` for a message that it had once been owed.

**Cause.** The judge was out of date. [For a returning server](../../docs/compaction.md#servers-that-are-away), a cut keeps some messages in their redacted form. The reply had exactly that form, with the signed answer that names the event.

**Fix.** The judge takes that one form too, only from a server's request, and only beside that answer. Three new doctored records show that it refuses the form with no answer, the form in a member's reply, and any other content.
