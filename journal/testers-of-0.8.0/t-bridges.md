# Bridges

A tester, a model that wrote none of it, ran scripted bridges on real servers. Each run was made once, unless it says otherwise.

## What was wrong

Each fix has a test in `tests/bridges/` that failed first.

| Fault | Fix |
|---|---|
| **A `ts` far ahead, such as one in microseconds, stopped the room for a Synapse.** No key is valid then, so that server took neither the event nor, in the 40 s watched, those after it. Another Cairn left out only the dated ones | A date over 18 hours ahead is refused. Our key is valid for 24, and a wrong time zone adds up to 14. Clamping lost, as it guesses |
| **Two bridges that act as one member shared transaction IDs,** so the second's message got a 200 and was never sent | Each bridge has its own |
| **A late event in a gap was not sent** unless the one puppet that the shard remembered had been in the room then. Nor was a back-dated one | The bot and 200 more members are tried, and the date of that member's join counts too |
| **A member whose name a bridge reserved lost their to-device messages** to its transactions | An account with a password or a provider keeps its inbox |
| A bridge got the to-device messages of puppets outside its present namespaces | It does not |
| `bridge add` did not warn of members who sign on through a provider | It does |
| The bot got a 403 from `/joined_members` of a room that only a puppet was in, against the specification | It is answered |
| `ts` was ignored on member events through `/state`, and on redactions through `/send` | They are dated, unless they go by a handshake. `/redact` ignores it, as on Synapse |
| With no device, an OpenID token never verified (read, not run), and `/keys/upload` said "signed out" | It verifies until the bridge is removed. The upload asks for `device_id` |
| No log said that a queue had dropped events | One line, when it begins |

`device_lists.left` stays empty: Synapse's is too, and mautrix for Python does not act on it.

## What held

| What ran | Outcome |
|---|---|
| About 130 requests as a bot, a puppet and a double puppet, beside Synapse 1.167 | No wider access, except that a bridge's directory also shows an invite-only room. On both, a bridge hears a private room once it has given it an alias |
| Exclusive names by `/register`, in capitals, `cairn user add`, the admin API and another bridge | Refused |
| A long poll across `bridge remove` | 401, with nothing newer. Neither token was in a log, `list`, `status` or `budget show` |
| 3,535 lines on three nodes. With a transaction held open: the sending front paused, a front killed, the sender's node paused, and a node killed and drained. Also the queue's node killed | Each once and in order, with three repeated IDs. The bridge waited 3.3 s at most. The killed front and node may not have been the sender's |
| 482 messages dated from 1970 to 17 hours ahead, to a Cairn and a Synapse, with cuts and two outages. Then back-dated joins, a ban and a redaction | All arrived, on both servers' bridges too, and the states agree |
| A dead bridge while 16,500 messages of 57 kB passed through a budget of 1 GB | History's room was the same to the byte as with no bridge. What it got and what `status` said was dropped made up all 11,000 |
| To-device messages in a stopped and a live move in | Those that Synapse had yet to try come. Two that it had given up did not, and are only in the inbox |
| A directory of 0.7.0 at level 7 | `add` and `remove` say to finalize, and `add` then works |
| Complement's two tests of application services, three times | Pass. Its start-up was replaced, to use two running servers in place of Docker |

## The benchmark

All on four cores that the load generator and a full CI run shared, at a machine load of 130 to 500. No run lost or reordered an event.

| Run, at 1,000 a second | p99 in ms |
|---|---|
| One node, 10 s | 118, 100, and 15,840 when the sends alone took 15,803 |
| One node, 30 s | 92, 622 and 13,969 |
| Three nodes | 4,992, and 704 when the sends alone took 622 |

The server took 2.10 ms of CPU for an event, against 1.90 in rooms with no bridge. Sending was 5% of the front's samples, and `next_transaction` 3% of one shard worker's. So nothing was changed for speed. A quiet machine has yet to confirm the target.
