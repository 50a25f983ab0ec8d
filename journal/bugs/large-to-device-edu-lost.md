# A large EDU of room keys got a 200 and was dropped

`review/large_to_device_edu_lost`, found by an independent tester of these fixes, a model. It came with [another fix](large-edu-blocks-a-peer.md), and was never released.

**How it showed.** 1,301 keys in one EDU of 1.2 MB reached no device.

**Cause.** Every part over 1 MiB was left out.

**Fix.** A to-device EDU is taken a device at a time. The bound was 4 MiB at first. It is now 500,000 fields, which is what costs memory, and which room keys do not reach in the largest transaction.

**What remains.** One message of over 1 MiB, a thousand times a room key, is left out and logged, as is an EDU with more fields. Some bound is needed, since parsing takes up to 25 times the text's size,
and a refusal would stop all that the server sends for good.

**Test.** `test_a_large_to_device_edu_is_taken_a_device_at_a_time` in `tests/federation/test_refused_items.py`.
