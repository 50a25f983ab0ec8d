# A native edge

**Problem.** At 5,000 events a second, fronts took 10.5 of 32 cores. HTTP, TLS, the queue, the gate and routing were a third of a front, and Ed25519 a ninth.
The aim was a native module that brought both near their floors. **It was not reached: an exchange costs 17% less, and a front about 9% less.**

Figures are from a shared Intel Xeon virtual machine, with Debian's Python 3.11.

## Where an exchange goes

Each variant was a server with the real gate, routes and `/sync` handler, and stand-ins for the services. All ran on one core, and one client called them in turn,
so they shared the noise. It swept the caches, and then sent two polls with replies of 6 KB and one transaction of 2 KB, over TLS. Each row adds a layer, after the changes below.

| | µs an exchange, in three rounds | Added |
|---|---|---|
| **The floor:** uvloop, `ssl`, the kernel, and a constant reply | 59, 61, 60 | 60 |
| llhttp, through `httptools` | 82, 83, 84 | 23 |
| The connection, with its bounds, and the request | 107, 106, 107 | 24 |
| The task, and the reply's head | 127, 128, 128 | 21 |
| The admission queue | 140, 138, 141 | 12 |
| Lanes and hang-ups | 152, 155, 154 | 14 |
| The gate, routing, the disk budget, metrics, and one wait | 207, 211, 211 | 57 |
| The guard, the query and the handler | 243, 249, 247 | 36 |
| All of it before the changes | 300, 302, 305 | |

No layer stands out, and the event loop is not the cost. With twelve requests at a time the floor is 31, and the whole 136 against 170.

## Each change by itself

Medians of three rounds, in two runs. Each kept row includes those above it.

| | µs an exchange | Gain | |
|---|---|---|---|
| Before | 240; 318 | | |
| Two or three fewer coroutines around a handler, and a turn renewed before it runs out | 215; 288 | 10% | Kept |
| The eager task in C | 213; 275 | 1 to 4% | Kept |
| llhttp's callbacks and the question about hang-ups in C. No hot attribute has a default in its class | 202; 268 | 3 to 5% | Kept |
| One shorter path through `ssl`, which outgoing transactions share | 200; 261 | 1 to 3% | Kept |
| Calling `ssl`'s private `_sslobj` | 199; 260 | Under 1% | No |
| [OpenSSL called from C](alternatives/native-edge/direct_tls.c), with no memory buffers | 178; 243 | 7 to 11%, and 5 to 10% in later runs | No |

- **The queue used to make some requests wait on a quiet front,** since a turn was renewed only when it had run out. Those took the costly path that shares time among senders.
- **Calling OpenSSL from C would save a front about 2.5% (estimate), and 5 KiB a connection.** The prototype reads a private struct of CPython, and cannot work where Python
  has OpenSSL linked in. A sound one must load a second OpenSSL, declare its functions by hand, and repeat `ssl`'s secure defaults. That is too much risk for 1% of a cluster.
- **[Batches](alternatives/native-edge/batches.patch) lost.** A turn's requests started together, and its replies were encrypted and then written together. Three at a time cost 3% more,
  twelve at a time 5% less, and a running front the same (one run).
- **A second round in Python lost.** A tighter router, no `**` in the call of a handler, and two fewer coroutines in a write gained under 1% together.
- **Not built:** the connection, the queue and the reply in C too, on llhttp itself. They are 80 µs, of which perhaps 55 would go: 6% of a front, for every bound written again in C.

We guessed that C would gain most, and leaving out Python least. It was the other way round. C that calls CPython's objects costs nearly what the bytecode did, and the time seems to follow how much different code a request touches.

**A parked poll is no smaller.** Without its session it takes 34 KiB, before and after: 23 for a connection that has shaken hands, 5 for `ssl`'s buffers once it has had a reply, and 5.5 for the request and its coroutines.

## Ed25519

`vodozemac` has wheels with dalek's strict verifier. So there is still one verifier, and no need for Rust, which had [ruled dalek out](no-native-module.md).
It judged all 159,048 crafted signatures as libsodium does. A test repeats a third of them, in case a later release is less strict.

| µs, for a message of | 500 bytes | 3,000 | 16,000, on a busier machine |
|---|---|---|---|
| Verify: libsodium | 77 | 91 | 148 |
| **Verify: vodozemac,** with the key decoded once, which takes 6 | 58 | 58 | 112 |
| **Sign: libsodium** | 27 | 42 | 160 |
| Sign: `cryptography` | 46 | 52 | 140 |

That saves a front about 2% (estimate). The floors of 42 and 16 µs need our own build of dalek or of aws-lc. `awscrt` contains aws-lc but does not offer these calls, and vodozemac has no call to sign with a given seed.

## In the server

One node with one front, `everyday --scale 0.008 --shards 4 --rate 220`, with every hold at its longest. Old and new ran at the same time, on two cores each. Every answer was right.

| Front's cores, before and after | Polls answered | Transactions taken |
|---|---|---|
| 0.47, 0.43 | 2,938, 2,830 | 1,935, 1,929 |
| 0.437, 0.395 | 2,647, 2,584 | 2,196, 2,155 |
| 0.396, 0.397 | 1,700, 2,779 | 1,876, 2,126 |
| 0.405, 0.399 | 1,539, 2,439 | 1,856, 2,123 |

All but the first ran on an overloaded machine. In the last two, both fronts took the same CPU, and the new one did more with it.
Three more pairs, with only the verifier changed, were too starved to show anything. Nothing here ran on twelve machines.

## The build

The modules use the stable ABI, so one wheel serves every Python. The system's compiler is preferred, since `ziglang` unpacks to 413 MB, and takes 6 s for its first file.

## What a second reader, a model, found

- **A wheel built with Python 3.11 would have crashed a front on 3.13, after about four billion requests.** 3.11's macros count references inline, and 3.13 hands out its immortal `b""`
  without counting, so each request took one off. With the count set low by hand, the process died. `objects.h` now has the running Python count, at the cost of a function call.
- **A checkout that was updated but not built failed late, with a traceback, or ran the old C.** The build now notes what it compiled, and `cairn` checks that before it opens a directory.
- **A `Content-Length` with thousands of leading zeros** passed llhttp, and then raised in the admission queue. It is refused with the head.
