# A large transaction is made canonical in pieces

**Problem.** A request's signature covers its canonical JSON, so the body is parsed before we know who
sent it. A test that capped each process at 300 MB over its size at rest sent a transaction of empty
objects with a wrong signature, and the front died.

| For a 12.6 MB body of 4.2 million empty objects | Peak memory of the process | CPU |
|---|---|---|
| Parse it whole | 629 MB | 3.7 s, in one step of the event loop |
| One PDU or EDU at a time | 111 MB, of which 66 MB were the test's own | 1.4 s, in 100 steps |

Both were run once, on a loaded machine. Two other options were only reasoned about. Counting brackets
and refusing would also refuse valid transactions, whose events may hold as many, and a refused
transaction blocks its sender's queue. Checking the signature on the bytes as they came works only for
senders that happen to send canonical JSON.

**Choice.** Bodies over 1 MiB go in pieces, and smaller ones take the plain path. A list's length is
checked by decoding it as a struct of 100 fields, which refuses three million items in 13 ms.

**Wrong guess.** The first version still died under the cap, with little memory resident. Each result of
`orjson.dumps` keeps its whole buffer: 8.3 MB of address space for 126 kB of output, and 8 kB resident
for 626 bytes. A hundred were held in a list. Each is now copied out at once.

**After the signature.** At first the body was then parsed whole, so a server with a real key could still make a
front use hundreds of megabytes. It is now handled 256 KiB at a time, in the usual order. The price is a commit for
each part, and EDUs that are parsed twice. Keeping all the parsed pieces would not have helped: 150 valid ones can be as large.
A signed 12 MB body of empty objects now raises the fronts' peak memory by 76 MB (one run).
