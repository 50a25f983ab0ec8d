# A founder that had a new key, and showed us nothing, barred every join

**Found by** a developer, a model, when the promise checker's re-keyed server failed its joins. It came with [the owner's say over its key](vouched-keys-forge-live-events.md), and was never released.

**How it showed.** The founder's server had dropped the key that made the room, offered joins to it, and answered no `/event`. The join got a 502, though the host had the key.
A stock server looks the same if the host takes over 8 s to pass our join on.

**Cause.** A forging host can keep our join from an honest owner, which then shows us nothing. So silence counted as a no, and we relied on the host to end it.

**Fix.** Such a server is sent our join by `send_join` (`federation/verify/front/inquiry.py`). It backs an event that is in its answer, or that it shows afterwards, with the same single signature.
Silence is still a no, so a forger gains nothing. For a key that turns up later, it is sent the join by which a member of ours is in the room now. The room's other servers that are asked get the same chance.
The checker's re-keyed server offers joins again.

**Cost.** At most 16 such requests for a search, of up to 10 s and 8 MB, side by side. They ask for the state without members.

**Options that lost.** Counting a mute owner as away: the host could then forge in any living server's name. Doing so once its `make_join` template cites our join: that still hands its name to the host, where it could have been asked.

**What is refused on purpose.** A founder that has dropped its key, says that it is in the room, shows nothing and refuses our join too. An honest founder does just that with a join that follows a forgery.

**Tests.** `test_a_founder_that_shows_nothing_is_handed_our_join` and the next in `tests/federation/test_keys_from_the_room.py` failed without the fix. The one after them guards the refusal.
A scripted server now leaves the events that it `lacks` out of its answer to a join, as it did at `/event`.

**Trials.** Seed 35 on five nodes ran twice with that server, on four cores. The first run shared them with other tests, and broke `answers`: the old cluster was not healthy 240 s after a fault at the cutover.
Its last status listed a room as unverified that members had seen whole 100 s earlier, which would follow from starved cores: when the shards do not answer in time, `cairn status` gives its last survey's list. That was only reasoned, as the logs were gone. The second had the cores to itself, and every promise held.
