# Three listed bugs that come from the protocol

`tests/federation/test_synapse_does_no_better.py` gives each input to Cairn and to Synapse 1.167.1.

## A stranger picks whom we ask

A request that fails before its signature is checked can name any server, which Cairn then [sends a signed profile query](../../docs/federation.md#waking-a-server) (`stranger-picks-whom-we-ask`).

No server can keep a stranger from choosing whom it contacts: the specification has it fetch the keys of whichever origin a request names, before it can know that the request is false. Both servers do.
The signature adds nothing. The specification also lets anyone ask a server for a remote profile, with no account, and Synapse then sends the named server the very query that Cairn wakes with.

Waking only servers whose signature has been checked lost. A request that hung up may have sent no body, an outage withholds the key, and a Synapse whose first invite met a 503 would stay silent for ten minutes.

## A late update of keys lasts

A copy of an update that lands after Synapse has forgotten its transaction, in a day, [brings the older keys back](../key-updates-in-batches.md#what-no-server-can-avoid), and they stay (`late-key-update-lasts`). Two things could hold a copy.

**A paused node was ours, and is fixed.** A sender checked that it was in touch with its cluster, then connected, and then wrote. It now checks again just before it writes.
A pause between that check and the write leaves it with a connection from before the pause, which Synapse's web server closes after a minute of silence (read, in Twisted). A machine whose clock stops with it cannot know that it was paused, and counts as a proxy.

**A proxy is not.** The specification gives a signed request no expiry and the receiver no answer to the sender, so the sender cannot learn that the copy has landed. A sender could repeat every update for ever, and the proxy could follow each repeat with its copy.
With Synapse as the sender, the signed-out device comes back and stays in the same way.

## Events that a Synapse's clients never sync

With three Cairns sending, 16 events were stored by Synapse and never came in a client's syncs (`synapse-clients-miss-events`). The smallest case has one: a server's 15 messages are delayed, and a third server's reply arrives first.
Synapse pulls the last ten from that third server, and fetches the one before them as an outlier. When that one is delivered, it keeps its place among backfilled events. The sync is `limited`, and paging gives it.
The same message is missed whether Cairn or Synapse sent the 15. The first server has no part in the pull, and [cannot prevent it](../owed-until-shown.md#what-no-server-can-avoid).
