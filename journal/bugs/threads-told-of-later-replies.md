# The order of threads told a banned member of later replies

**Found by** a tester, a model, and listed as `threads-tell-of-later-replies`.

**How it showed.** A reply after the ban moved its thread to the top of their `/threads`.

**Cause.** The list and its tokens came from the index of each thread's last reply.

**Fix.** For a reader who is not joined, threads are sorted by the last reply that they may see. Each of their pages reads all the room's threads.

**Options that lost, and what stays.** Ending the index at the ban would lose the threads that went on.

**Test.** `tests/client/test_threads_over_time.py`, `test_the_order_of_threads_tells_a_banned_member_nothing`.
