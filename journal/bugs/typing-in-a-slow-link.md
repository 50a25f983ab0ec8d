# A typing notice or a receipt in a slow link undid a newer one

**Found by** a developer, as what remained of [the same bug in commands](write-in-a-slow-link.md).

**How it showed.** With a link held in a test, a member who had stopped typing was shown as typing. A receipt went back only between events whose order the room does not know, as others never move backwards.

**Cause.** Only commands named their sender, which the roll call needs.

**Fix.** Both now name it (`Operation.is_ordered`), but store no reply.

**Cost.** A round trip to the front, when the member's last such write to that shard came through another.

**Test.** `test_nor_a_typing_notice_or_a_receipt` in `tests/cluster/test_hung_up_clients.py`, seen to fail without the fix.

**Still open**, as `late-remote-typing`. Another server's typing goes to its shard with no answer, so two notices through different nodes can change places. By reading, so can its presence. `tests/known_bugs/federation/test_remote_typing_out_of_order.py` shows it.
No fix was tried. Dating the notices needs clocks that agree, and waiting for the shard would hold that server's events behind its typing.
