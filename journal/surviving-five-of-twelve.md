# Surviving the loss of 5 nodes in 12

**Problem.** An acknowledged write must outlive any 5 of 12 disks, and a budget of 600 GB covers every
copy on every node. This was settled before the first line of code, by arithmetic.

| Option | Survives any 5 | Data in 600 GB |
|---|---|---|
| Three copies | No: five lost nodes can include all three | 200 GB |
| Six copies | Yes | 100 GB |
| **Reed-Solomon, 7 fragments of data and 5 of parity** | Yes | 350 GB, less the share of the log and the engines |

**Choice.** The last, for everything but the newest writes, which wait in the [log](commit-log.md). The price
is that a blob cannot be changed and a read may need the network. That is why history lives in
[sealed tables](sealed-tables.md), and why [operations can suspend](operations-on-uncommitted-state.md).

## Which code

MB/s of data for 7 + 5, with five fragments of data missing when decoding. Medians of three runs on a
shared AMD EPYC virtual machine with CPython 3.12, where identical runs varied up to twofold.

| Library | 64 KiB pieces, encode / decode | 1 MiB pieces |
|---|---|---|
| **pyeclib, ISA-L's Cauchy code** | 10,900 / 10,900 | 2,650 / 2,980 |
| reed-solomon-leopard | 6,900 / 700 | 2,900 / 550 |
| zfec | 410 / 410 | 250 / 250 |

There are 792 ways to lose five of twelve, and these three recovered from all of them. ISA-L's Vandermonde
code, in the same library as the one that we chose, **failed on four**. A test that drew a few losses at
random would very likely have passed it, so `tests/storage/test_vault.py` tries all 792.

[Mending stripes](stripes-without-a-catalogue.md) covers what happens while nodes are down.

## Time to recover, up to 0.3.1

Twelve nodes on one shared 32-core machine at a load average of 100, with 24 rooms each taking up to 20 messages a second
(`scripts/test tests/node/test_node_five_of_twelve.py -rP`, one run for each engine). After five nodes were erased at once, every room
took sends again in 3.6 to 5.5 s. Once the five restarted empty, the cluster was healthy in 12 to 20 s.
