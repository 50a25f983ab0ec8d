# Keys of dead servers

Since this was written, such keys and precautions were [limited to the state at our join](bugs/vouched-keys-forge-live-events.md).

## The problem

An event is believed because its server signed it, and the key comes from that server. Every old public room has events
from servers that are gone, or that have a new key and dropped the old one. Release 0.3.1 left such events out, unless
the operator had named a notary. Reproductions beside scripted servers and Synapse showed what that costs.

| Case | 0.3.1 | Now |
|---|---|---|
| The founder's server is gone or re-keyed, and a Synapse in the room has its key | The join gets a 502 that blames the Synapse | Joined, with the same state |
| A dead moderator had turned on encryption and banned a user | Plaintext is sent, and the user rejoins | Both hold. With no key anywhere, both get a 403 |
| A key is away for 150 s, over a ban, a join and a change of visibility | All three are lost for good | All three take their places |
| A healthy server's message follows a keyless event, whose server refuses connections | 126 s | 3.5 to 3.6 s |
| The same, and that server hangs | Not run | 3.5 to 6.1 s |
| It follows a re-keyed member whose join cannot be verified, a second time | Not shown in 400 s | 1.0 s (4.1 s the first time) |
| Scrollback with 20 messages on each side of a keyless event | 20 | 40 |

The new waits are five in a row, on one node of a busy shared machine. The old figures are from the reproductions.

## Whose word to take

These were reasoned about. Only the last was built.

| Option | Why not |
|---|---|
| A default notary, as Synapse has | One outside service could sign as any server, in requests too. It also learns whom we meet |
| Take unverified events on the word of the server that sent the state | No second opinion is possible later, and a forgery cannot be taken out of the state again |
| Take a key from any server in the room | Anyone can join a public room. It would invent a key ID for the admin's server, vouch for it, and own the room |
| A majority of the room's servers | Two throwaway servers outvote a small room. And an honest server that joined late has no old keys, so true keys would lose |
| **Weigh the servers that stand behind an event** | Chosen |

A self-signed key document proves nothing, as anyone can make one for a key of their own. What can be checked is that
the key fits an *event* which others hold. So the question is who stands behind that event: a server is for it if it has
the key or serves the event, and against if it answers and has neither. The higher-ranking moderator decides, and then numbers.

One trap: an event's ID does not cover its signatures. A forger can sign a genuine event again with an invented key, and
honest servers would seem to confirm it. So their copy must carry the same signatures.

### What this trusts

- **The server through which we join** can put events into that state in the name of a server that is away or has left, if the room's
  other servers do not outnumber its backers. It could already omit any event, so it decided the state before.
- **The server of the highest-ranking moderator** can later supply a key for an event of that state, if its backers outnumber the servers that lack the event [or are away](bugs/silent-witness-lost-its-say.md).
  [Dead ones are passed over](bugs/dead-admin-blocks-late-key.md).
- In each case the key counts in that one room, for that state and the history before it, and never for a request, an invite, a handshake or a later event.
  No key is taken against the word of an owner that is in the room, or for our own name.

Synapse answers key queries for any server that it has met. Cairn does not, since a key that it took for one room must not
reach someone who trusts it as a notary. It answers a signed query that names a shared room, in a field of its own. Without that,
a room whose founder is gone could be joined through Synapse but not through Cairn.

## With no key at all

| Option | Verdict |
|---|---|
| Refuse the join, or freeze the room | Safe, but one old ban of a spammer would close a room. Any member could also freeze it with a made-up event |
| Put restrictive events into the state unverified | We would serve and cite what we cannot prove |
| **Obey only what the event forbids** | Chosen. An event must pass against both the verified state and the unverified one |

A made-up restriction is a denial of service, so the same weighing applies, and its sender must have had the power.

## Putting an event back

The first plan was to resolve the current state against itself plus the event. That loses the usual case. An admin demotes the
dead moderator, the key turns up, and resolution judges the ban by today's power levels. So the contest is held between
the states as they were at the gap, and the winner enters every later extremity in which its key is untouched.

The states in between are not rewritten. We first amended one only for an event that cited what it lacked, and that **lost the ban again**: any message that forked
from such a state put the ban in conflict, and it was judged by today's power levels after all. In a busy room that is the next fork. Now each such state is amended
when an event is built on it (`rooms/past/amended_states.py`). Other events pay one comparison.

Readers get the restored events laid over the stored state (`rooms/past/past_states.py`). At first only `/state_ids` did, so `/context`, `/members?at`, history visibility, `prev_content` and a
former member's state lacked them, and `cairn verify --against` reported a difference that was not there. Two other ways were reasoned about. Rewriting the states in between costs a version for
each, every time a server comes back. Storing an amended state when it is read lets readers grow the floor.

Scrollback also passes over keyless events. There depth says which fetched events come after the restored one, which is exact unless the two lie on different forks. If the event was replaced before our join,
it is noticed when it fills its gap: its only child should have had just the state after it (`rooms/gaps/passed_over.py`). One whose every child merges forks is not noticed.

0.3.1 kept no trace of events from re-keyed servers, or of those lost across a gap. Each shared room is therefore compared once
with a peer, at our join and at its newest event. This was run on directories that 0.3.1 had made, with a dead and with a re-keyed
moderator, and with the banned user already back in the room.

## Wrong guesses

- The second stall, which never ended, was not about keys. A hole was got past only through its *first* child's descendants,
  and only when its own doubling rest ran out. Now every new event behind a dead end is tried once, within a second.
- An empty state version looked like a neat way to tell messages before an unverified visibility from those after. The history has
  no empty versions, and every crossing failed. Event numbers do it instead.
- Passing over a keyless join in scrollback leaves older states without it. When the key came, that member's messages were
  rejected for good. A backfilled parent's state is now given the older auth events that its child cites.
- The missing history of a room whose founder had left had one cause: Synapse knows no state from before its own join, so the
  oldest event of the page could not be judged, and nor could any after it. Cairn now asks for the state at the next event.
