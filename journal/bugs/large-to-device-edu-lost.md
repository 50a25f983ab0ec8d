# A large EDU of room keys got a 200 and was dropped

`review/large_to_device_edu_lost`, found by an independent tester of these fixes, a model. It came with [another fix](large-edu-blocks-a-peer.md), and was never released.

**How it showed.** 1,301 keys in one EDU of 1.2 MB reached no device.

**Cause.** Every part over 1 MiB was left out.

**Fix.** A to-device EDU is taken a device at a time. The bound was 4 MiB at first. It is now 500,000 fields, which is what costs memory, and which room keys do not reach in the largest transaction.

**What remains.** One message of over 1 MiB, a thousand times a room key, is left out and logged, as is an EDU with more fields. Some bound is needed, since parsing takes up to 25 times the text's size,
and a refusal would stop all that the server sends for good.

**Tried: no limit on one message.** With both limits of 1 MiB lifted, on three nodes:

| Message | Budget of 100 GB | Budget of 2 GB |
|---|---|---|
| 1.5 and 4 MB | Delivered | Dropped, as larger than its sender's share |
| 12 MB | A 500, as it does not fit one commit. Its sender would repeat it for ever | Dropped likewise |
| 12 MB of empty lists | The same, and the front grew from 180 to 732 MB | Dropped, and the front grew to 687 MB |

That only moves the limit, and lets one server spend half a gigabyte of a front's memory with each request, so it was undone.

**A small share was no reason.** A message of 8 to 64 KiB was dropped if it was over a quarter of the share, and Synapse can send that size. Servers may now overdraw a shard's part by one such message.
A larger one that did not fit used to push out every lighter server's messages, and could then be refused for good. It is now dropped alone.

## What no server can avoid

The specification gives an EDU no largest size, and a transaction's answer has no error for one. Any server with a bounded disk and memory has some size that it cannot store or parse, and waiting does not change a size.
It can acknowledge the transaction without that message, or refuse it each time that it comes, with all that waits behind it. The first loses less, so Cairn does that wherever it has read the request.
A request must be read whole before its signature proves who sent it, and anyone can send one, so its length needs a bound too. Past that, only a refusal is left.

That bounds exist is inherent. Their values are a choice, and the table shows that 1 MiB could be a few. It is 16 times what Synapse 1.167 or Cairn lets a member send, so no message from either reaches it.
12.5 MiB is Synapse's own bound, unless that process also serves media. A second reader, a model, checked the first version of this proof, and found that it did not cover the small share.

Another second reader, a model, checked the proof as it stands, and it holds: for any bound there is a larger message, and the answer to a transaction can name only PDUs.
Synapse 1.167's source has both figures: it refuses a message's content over 65,536 bytes, and a request over 200 times that. The proof forces none of Cairn's values, and does not speak for other servers' software.

**Test.** `test_a_large_to_device_edu_is_taken_a_device_at_a_time` in `tests/federation/test_refused_items.py`, and `tests/accounts/test_full_to_device_share.py`.
