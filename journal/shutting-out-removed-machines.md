# Shutting out removed machines

**Problem.** A removed machine's `secrets/` opened every internal port and the admin API, and so [gave every later signing key](bugs/a-removed-machine-gets-a-rotated-key.md).

## Which keys change

| Option | Verdict (reasoned) |
|---|---|
| A lasting key for each node, a one-time token to join, and a key for the operator | Operators copy the whole directory, as the manual has always told them to, so nobody knows which keys a machine has. Creating, adding and upgrading would all gain steps, and each addition would change what etcd trusts |
| One new shared authority, sent to every node | It would cross links that the old secrets open |
| **At each removal, every machine that stays draws a key** | Built. Nothing changes until the first removal, so a cluster of 0.5.0 needs no step. Only public halves travel |

The roster lists the certificates, so the list reaches each `cluster.json` as the nodes do. `authority.pem` is never rewritten, and the list's name begins with its digest. So `cairn key replace-secrets` voids the list without the log.

## How etcd takes up the list

etcd reads its own certificate at each handshake, but its trusted keys only when it starts.

| Option | Verdict |
|---|---|
| Restart every node | An outage for each removal, and a crash in it would leave an odd cluster waiting (reasoned) |
| Found a new generation | The log stops for longer than a lease (reasoned) |
| Two rounds of rejoins: trust both lists, then only the new | Twice the time with a member out (reasoned) |
| **Sign each new key with the machine's last, and make one round** | Built. One chain satisfies both lists |

A chain reaches back only so far, so a second removal first finishes the first one's round. The authority of 0.5.0 allows no intermediate key, so each process makes its own root certificate from that key.

## A node that is down

It has only what the removed machine has. Going on would shut it out, and with five of twelve dead each replacement would void the last one's export. So the revocation waits for every node, evicted ones too, and the cluster is not healthy meanwhile.
The signing key is rotated last, and not during a move, as the other cluster is sent the new salt and may not have heard of the removal.

**Cost.** Every internal connection is closed once, and each member of etcd is out for a few seconds in turn. Prometheus's token changes. Directories that are not nodes, but for the one that gave the command, must be copied again.
The roster grows by about 500 bytes a node. A test that creates four nodes, removes one under sends and tries every port took 45 s on four shared cores.

## What the promise checker showed

A first run of `erase-twice` on three hosts failed, for two reasons.

- The status said that a node could be lost just before the members began to rejoin. The checker erased one, and sends waited 14 s. The cluster is now not ready, and promises no spare, until the round has ended.
- The checker knew only the first signing key. It now also takes the keys that are published at the end, but only if the trial removed or replaced a machine.

## What no cluster can do

**Tell two holders of the same files apart.** An old disk of a remaining node, or a laptop's copy, may have exactly the bytes that the removed machine has. Whatever one can say, so can the other. So both are refused, and the status says which files to copy.

**Undo what a member does.** Until it is shut out, the machine is a member, and its writes cannot be told from a sound node's. It could have added a node or an admin.

**Take back what the machine knows.** Other servers must accept our history under the keys that signed it, and an event states its own date. So an old key can sign backdated events for ever, in room versions before 5 even new ones, and a peer that has cached it believes it until that copy expires. The disk also keeps its share of the data.

A second reader, a model, checked these three, and they hold. The first rests on the server not knowing what the operator has copied. The manual had left out the old room versions.

## What a tester saw

The tester, a model, had a member and a user of Synapse talk throughout.

| Run | Result |
|---|---|
| Four nodes to three, with another node killed before the new keys, during etcd's round and before the rotation, under a continuous backup | All 240 messages reached both servers, a sync and a restore. The longest send took 6 s |
| A node removed from each cluster during a move, then the cutover | All 149 reached both. The new cluster then rotated the key |
| A cluster of 0.5.0, upgraded, then five changes of nodes and a power cut | All 785 were kept. The 54 tracebacks in two nodes' logs all came from the test's own empty greeting |
| A continuous backup on a machine that is no node | It stopped, `cairn status` said so, and it went on 4 s after the files were copied. Its own log has only gRPC's TLS errors |

The checker had come to accept a later key on any event of such a trial. It now wants a first key on events that it saw before the first removal, and the first keys still published at the end.

## The other cluster of a move

The two clusters knew each other by one secret, which a removed disk kept (`pairing-outlives-removal`). A test opened the new cluster's port with it after a removal.

| Option | Verdict (reasoned) |
|---|---|
| A removal ends the move and closes its ports | It cuts off clients whose DNS still leads to the other cluster |
| Refuse removals | A cluster that has moved in never learns that the old one is gone, so it would refuse for ever |
| Draw a new shared secret | It would cross a link that the old one opens, and a cluster that was down would miss it |
| **Exchange the lists of machines' keys** | Built. A removed disk then never has a key that its own cluster's move port trusts, so that port needs nobody's help. The other cluster recognises the machines that stay by their chains of keys, and takes the new list from them |

Every connection begins with that exchange, and is dropped unless the lists agree. So a retired cluster that missed a removal forwards again by itself, and never on behalf of the removed machine. A machine shows the certificates of all its former keys, as its own chain reaches back only two removals.
After a removal, the old cluster's port takes no secret. The new cluster's takes one that is mixed with something that the removed machine lacks: the new admin secret, or for a machine of the old cluster, the pairing file. An eviction changes no keys, and waits for none of this.
Clusters that 0.5.0 paired exchange lists at their first connection after both are upgraded.

**What remains is inherent.** A cluster that has had no message from the other since before a removal sees exactly what it would see had there been none, and then it must accept that machine. The same holds for a cluster that has only an earlier invitation. Making the removal wait for it would not shorten that time.
A second reader, a model, found that this holds, and added its consequence to the manual: in that time the machine can announce a list of its own, which cannot be told from a true removal.
That reader also removed and replaced storage nodes of both clusters during a move, under traffic. No event was lost or repeated. With a directory for each machine, a replaced machine's disk opened neither port 7 and 13 s after its successor started.

**Cost.** One more round trip for each connection between the clusters. Each front of a cluster that was a standby, or has begun a move, reads one key of the log a second. `cairn node remove` takes a second longer there, or a few if the other cluster is gone.

## Going on without a node that is down

The wait for every node had no bound, and [a tester showed](bugs/a-down-node-kept-a-removed-machine-in.md) a replaced machine reading new signing keys throughout. The premise above, that such a node has only what the removed machine has, could be changed.

| Option | Verdict (reasoned) |
|---|---|
| Go on, and have the operator copy `secrets/` to the node | A node that restarts would not come back by itself |
| Every node always uses a key from its `nodes/NAME` | An empty disk would always need the operator, and commands would have no key |
| **A reserve key in `nodes/NAME`, whose public half is in the log, listed only if the node is down** | Built, from level 7 |

A node is gone on without only if its reserve key is what gets listed. One that has drawn a key and then falls silent is awaited: if it were only paused, its etcd would wake as a member that still trusts the old keys.
A returning node replaces its admin secret with a random one before it takes up the key, and then fetches the others'. It believes the list that most nodes give it, since the removed machine still looks like a node to it.
