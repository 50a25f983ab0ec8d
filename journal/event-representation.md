# What an event is in memory, and who checks its signature

An event is checked on a front worker, sent to its shard's owner, stored, and later served many times. The owner is one thread for a whole room, so every microsecond there caps the room's rate.

All times are best-of-many runs on a shared AMD EPYC virtual machine with CPython 3.11, for a message of about 850 bytes. The same code ran up to 1.7 times slower from one minute to the next, so only figures from one interleaved run are compared.

## Bytes, plus the fields the graph needs

| Option | Send and receive | Size |
|---|---|---|
| **A struct of a few fields and the canonical bytes** | 1.15 µs | 1,059 B |
| The same, with parsed content | 1.57 µs | 1,382 B |
| Bytes alone, parsed again by the owner | Not measured as a whole; loading trusted bytes takes 1.2 to 2.4 µs | |

We expected parsed content to cost more than it does. The choice rests on two other things: cached messages hold no dictionaries, and old rooms allow integers that MessagePack cannot carry. `membership` is a field because it is all that auth reads from other people's member events. Content is remembered only for room settings, which are read for every event.

A mistake on the way: the first guard against huge integers looked for 19 digits in a row in the JSON. Bridged user IDs can have that many, so one such moderator would have made every event in the room parse its power levels again. The guard now tries the encoding once.

## Finding floats

orjson writes canonical JSON in 0.4 µs and refuses integers past 53 bits by itself, but it lets floats through. Walking the value in Python took 1.98 µs. Reading the output back with a msgspec decoder that refuses floats took 1.47 µs, and runs in C however many values an event holds. We read it back. Old rooms' floats are written by the standard library, which spells them as Synapse does.

We guessed that Synapse's nesting limit was 128. Probing showed that it takes 127 levels and refuses 128. One level more would have let a sender show Cairn a state event that no Synapse could hold.

## Ed25519

In one quiet, interleaved run the whole inbound path took 62.8 µs: 12.7 to parse, hash and name the event, and nearly all the rest in the signature.

| Library | Verify | Signature by the identity key, which holds for any message |
|---|---|---|
| **PyNaCl** (libsodium) | 48.0 µs | Refused |
| vodozemac, with the key object cached | 38.5 µs | Refused |
| cryptography (OpenSSL) | 75.8 µs | **Accepted** |

Which signatures count is part of what servers must agree on, and Synapse uses libsodium. vodozemac would save 9.5 µs, but we tested only that one edge case against it, and it would be a second library with a cache of keys. It is the first thing to try if front workers turn out to be bound by signatures. OpenSSL is slower and disagrees.

## Signing later

An event's ID does not cover its signature, so `build_event` gives a complete event with empty `signatures`. `sign_event` parses the committed bytes again, which adds 7 to 15 µs to the signature itself. Keeping the redacted bytes from the build would save that, but they would have to be stored or sent along; this was only reasoned about. The builder reserves room for signatures, or an event could be committed and then be too large to send.
