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

**Why no fix is possible**, and `huge-edu` stays. A transaction may be larger than a sender's share, or than all of a small budget's to-device space, so some messages can never be stored. A transaction has no error for one EDU.
It is either acknowledged without that message, or refused each time that it is repeated, with all that waits behind it. A [brief refusal](early-receipt-dropped.md) gains nothing here, as waiting does not change the size.
Synapse 1.167 and Cairn both refuse their own members' to-device messages over 64 KiB, and Synapse takes no request over 12.5 MiB either.

**Test.** `test_a_large_to_device_edu_is_taken_a_device_at_a_time` in `tests/federation/test_refused_items.py`.
The expected failures are `test_huge_to_device_edu_is_left_out.py` and `test_huge_edu_reaches_no_device.py` in `tests/known_bugs/limits`.
