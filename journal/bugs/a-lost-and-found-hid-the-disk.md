# A `lost+found` switched the measuring of a disk off

**Found by** an independent tester, a model: `cluster/lost_and_found_hides_the_disk`.

**How it showed.** A node that did not run as root had a disk of its own. It reported 0 bytes, was healthy, and grew to 171 MB on a budget of 30 MB.

**Cause.** One `PermissionError` ended the whole measurement, and the meter went on giving its last result, which was empty.

**Fix.** `lost+found` is not entered, nor exported. Any other failure leaves the rest counted, keeps that part at no less than its last size, and is named by `cairn status`.

**Options that lost.** Ignoring every error would hide a folder that grows.

**Test.** `tests/node/test_disk_meter.py`, which failed without the fix.
