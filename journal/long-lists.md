# Long lists and first syncs

**Problem.** `tests/endpoints/measure.py` failed: member lists and first syncs cost 14 to 22 times as much on a
server ten times the size. The figures here are CPU time on 2 cores of a machine whose load average was 70 to 190,
where one build's times vary by a factor of two. [Endpoints](../docs/developers/endpoints.md) has the final ones.

## Members for clients

Each member became an `Event` in the cache that live events use, which holds about 15,000. A list of 1,000 came
from there, and a list of 10,000 mostly did not, and also emptied it.

| Option | µs a member: 1,000, 10,000 | Verdict |
|---|---|---|
| An `Event` each, through the cache | 8, 12 | The first version. 27 to 48 from the vault |
| A larger cache | | Reasoned only. It moves the cliff, at 1.5 kB a member |
| Read by ranges, past the cache | 7, 6 from unpacked blocks | Built. The cliff moved to the cache of blocks |
| Read only what clients see from a pack, and take the ID from the current state's row | 9 to 12, 24 to 29 | Built, and still a cliff (`bdac31c`). It needs no hashing, but the fetch, the row and the rendering remain |
| A row of client JSON for each member | | Reasoned only. 200 B a member in the engine, at four times on disk |
| Keep what was rendered, compressed, in sheets of 512 event numbers | 3.3, 3.0, and 2.7 at 100,000 | Built, on top of the last two |

Sheets go by event number and not by state, so a join costs the next list one member, and every filter and past
state shares them. A redaction drops its sheet. They take up to 24 MB in a shard worker, and abridged packs 4 MB.
A room too large for that pays the cold price each time, which is the same for each member at any size.

The same sheets fill a long gap in a sync. With 4,500 changed members, a lazy reader went from 50 to 100 ms to 11.
Past the limit of 5,000 such a reader had also been missing the room's new member count.

## State for servers

`/state`, `/state_ids` and `/send_join` walked the auth graph twice, for the state and then for its chain, with three
cached lookups for each event. Now one walk reads only keys, past the caches. The front keeps the chain's numbers, at
about a byte each, until the state has been sent. IDs come from the current state's rows, so `/state_ids` opens no pack
for them. A front also keeps its signatures on state events. At 10,000 members, `/state_ids` fell from 304 to 90 ms and
`/send_join` from 350 to 180.

Whole events must still be unpacked, with two hashes each, once a room outgrows the 32 MB of blocks. Sheets of whole
events were only reasoned about: at some 150 B each they would hold a room of 100,000, and none of Kettleworth's forty.

A third of the time that `sim compare` gives for another server's join is the simulator hashing the answer: 19 of 52 ms.

## First syncs

A member of 10,000 rooms got no answer at all, only a 429 after 50 s. Some 25 small rooms share a pack. They were
visited in the order of their IDs, so each unpacked its packs again. In the order of storage, the 300 rooms of the
regression test unpack 5 packs where they took 161. That sync then took about 18 s,
which is still four times as much a room as at 1,000: no cache holds so many, nor do four shards keep them open. A later run
at a load average of 330 got the 429 again. It was not profiled, so starvation is only the likely cause. On four
cores of its own it took 16 s of CPU after a restart, which is 1.25 times as much a room as at 100 rooms. So the cliff is the step from warm to cold.

What is left is flat: about 13 point reads and two scans for each room. A cache of whole replies would have passed
the benchmark, which asks nine times, and helped nobody, since a device's first sync comes once.

## Large buffers

Workers have the allocator map anything over 512 kB afresh, so that it is returned. Here a fresh page costs 2.5 µs,
which is 0.6 ms for each copy of a megabyte, and a reply is copied about ten times. So a small server's answers were
cheaper by the byte. Pages of state and of key backups now stay below that size, and a sync's reply is joined once.

## Wrong guesses

- Garbage collection was a suspect. It was under 2% of every profile.
- A list seemed to take 6 µs a member in one run and 25 in the next, and that looked like noise. A `/send_join`
  between them had left the packs unpacked.
- `POST refresh` seemed to grow seven times, and in another run `logout/all` ten times. A login or a deleted device
  is told to every room after its reply, and the next request was charged for it. The benchmark now lets the server
  fall quiet after a case's preparation. Its limits and sizes are unchanged.
