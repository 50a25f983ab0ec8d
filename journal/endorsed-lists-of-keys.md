# A list of keys must be endorsed

**Problem.** The other cluster of a move, and a node that was down, recognise a removed machine until they hear of the removal. It could give them a list of keys of its own, with a high version. They then refused the true list for good. A test with two lists showed it.

**The rule.** Each storage node keeps an elector's key in `nodes/NAME`, which is never copied. Whenever the list or the electors change, at least half of the last electors sign the new ones, through rows of the log.
One who knows an endorsement takes a list only through a chain of later ones. It starts at level 8.

| Option (all reasoned) | Verdict |
|---|---|
| Let a later list overrule an earlier | The removed machine could come last |
| Believe most of the addresses | A removed machine can take the address of a node that is down, and can name any host in a certificate |
| Sign with the reserve keys | A listed one moves to `secrets/`, which is copied, and each list has new ones |
| Keep the endorsements in the roster | Every machine would have them for nothing. But each new cluster would edit its roster at once, and a count of edits is how an old removal is recognised |
| A strict majority | A cluster of two could then not lose a node during a move |
| Sign before the list takes effect | Shutting out would wait for something more. Now the other cluster is refused for the second or two until the signatures are in |
| **Electors, half of them, after the fact** | Built |

I first asked for half of the storage nodes even while one had no key yet. If another then went down, it could not come back without the endorsement that needed it. So fewer are enough while a node has no key: any nodes that can run the log can sign.

An endorsement names no predecessor, and is ordered by the roster's version. Otherwise the removed machine could show one that was signed but never stored, and the true one would be a fork.
One that changes only the list is dropped when the next comes, so removals of fronts add nothing.

**A gain that was not looked for.** A returning node needs no chain of certificates to recognise the others: it asks anyone for the list, checks the endorsements, and then wants a node on that list. That ended the bound of sixteen missed removals.

**Cost.** Each supervisor looks at one more span of the log twice a second. A change of electors adds about 130 bytes for each storage node to one row, which keeps the last 200.
If over half of the electors' keys are lost between two endorsements, a paired cluster refuses the next list, and needs a new invitation.

**What no cluster can do.** With two storage nodes, "the other was removed" from one is the same as from the other, and one of them must be believed. The same holds for any half that is removed before the listener hears of it, if its disks act together.

**Not covered.** A returning node that the removed machine alone answers still takes it for a member in other ways, and can be given a roster when it looks for the log. That was only read.

**Test.** `tests/node/test_endorsed_keys.py`.
