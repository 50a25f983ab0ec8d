# A large EDU of room keys got a 200 and was dropped

`review/large_to_device_edu_lost`, found by an independent tester of these fixes, a model. It came with [another fix](large-edu-blocks-a-peer.md), and was never released.

**How it showed.** 1,301 keys in one EDU of 1.2 MB reached no device.

**Cause.** Every part over 1 MiB was left out.

**Fix.** A to-device EDU of up to 4 MiB is taken a device at a time. A larger one is still left out, and logged.

**Test.** `test_a_large_to_device_edu_is_taken_a_device_at_a_time` in `tests/federation/test_refused_items.py`.
