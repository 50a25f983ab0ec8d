# No native module

**Problem.** In `perf`, libsodium is 8% of a front and OpenSSL 7%, and llhttp under 1%. A handshake took 3.4 ms, so that a dead
node's clients cost their new front many seconds. Would a small module in Rust pay for itself?

All figures are from a 32-core AMD EPYC machine with OpenSSL 3.0.19. Its policy lists the groups `P-384:P-521:P-256:X25519`, so **P-384 was in force
unless a row says otherwise**. Stock OpenSSL begins with X25519.

## By themselves

Back to back, in µs of CPU, with messages of 900 bytes.

| Ed25519 | Verify | Sign | |
|---|---|---|---|
| **libsodium (PyNaCl)** | 79 | 31 | What Synapse uses |
| `cryptography` | 128 | 38 | |
| `solders` | 59 | 62 | A blockchain's toolkit |
| `py-ed25519-zebra-bindings` | 54 | | Follows ZIP 215, which accepts signatures that libsodium refuses |
| Ours: dalek with the key decoded once, and aws-lc | 47 | 16 | |

| TLS, on the server's side | Handshake | A request and its reply |
|---|---|---|
| **`ssl`, the system's policy (P-384)** | 3,354 | 4.7 |
| `ssl`, P-256 / X25519. This client needed a second hello | 468 / 387 | 4.6 |
| `rtls` (rustls from PyPI), its own choice of group | 599 | 6.5 |
| Ours: rustls, P-384 | 442 | 2.1 |

Our verifier agreed with libsodium on all 159,048 cases of what is now `tests/protocol/test_crafted_signatures.py`, of which libsodium accepts 756. They have keys and nonces of small, mixed
and prime order, encodings that are not canonical, and an S that is not reduced.

## In the server

One front and two shard workers on three cores, with `everyday --scale 0.03 --rate 500` for 16 s. The variants ran side by side on a quiet
machine, three times. These are medians.

| | Front's µs an event | Transactions sent | At an equal number of those (estimate) |
|---|---|---|---|
| **Python** | 1,623 | 8,291 | |
| Native Ed25519 | 1,561 | 11,005 | -7% |
| Native TLS | 1,520 | 8,931 | -7% |
| Both | 1,479 | 12,277 | -14% |

A front spends spare CPU on sending to peers sooner, which hides part of any gain. The last column corrects for that at a guessed 0.2 ms a transaction.

## Decision

It is not kept. Fronts are under half of a cluster's CPU, so both parts save about 5% of it.

- rustls does not read the system's TLS policy. It could not be the default, which leaves 7% of a front.
- Installing must work without Rust, and the project publishes no wheels. So there would be two verifiers, and two nodes of one cluster might run different ones.
- The large gain, in handshakes, comes from OpenSSL 3.0's slow P-384. An operator who wants it can set `tls.group`, which needs no new code.
  1,000 new connections with a request each cost fronts 4.6 s of CPU under the system's policy (4.8 s in 0.3.1), and 1.5 s with P-256: one run each, on a busy machine.
  It offered X25519 too, until a run on Debian's Python 3.11.2 showed that its `set_ecdh_curve` refuses that. Only P-256 had been tested.

HTTP parsing was not built, as there is under 1% to win. The code is in [alternatives/native-edge](alternatives/native-edge/), and last ran at ffb4f2f.

[Later](native-edge.md), dalek came from a wheel, and two small modules were written in C.
