# A Synapse kept an outdated device key, once

After a front's pause, a Synapse's clients kept a member's outdated device key for the 60 s that were watched (`synapse-keeps-old-key`). It was seen once, and the fault may have been Synapse's.

**Attempts.** 64 aimed faults and 405 further rounds did not repeat it. That is 469 tries with nothing to show, so it is no longer listed.

A paused front has since been given [one more check](what-synapse-does-no-better.md#a-late-update-of-keys-lasts) before it writes a transaction. Nothing links that to this sighting.
