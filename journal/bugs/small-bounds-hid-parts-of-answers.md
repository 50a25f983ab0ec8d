# Small bounds hid parts of answers

Each was found by reading the manual's limits, and then reproduced.

| What was missing | Fix | Cost |
|---|---|---|
| With `unread_thread_notifications`, the counts of all but the newest 100 threads | They are added to the main count, so the sum is right | Reading the main timeline does not clear that part. Those threads are listed as newer ones are read |
| `unsigned.transaction_id` after ten minutes | From level 8 it is kept for a day, in a sealed table that is dropped from its old end | A row a local message for a day, in the floor. An ID of over 128 bytes still lasts ten minutes, as no allowance counts it |
| In `/context`, state past 8 MiB or 10,000 keys, and members past 10,000 | From level 8 such a state is streamed, as `/state` is | A client that is not lazy reads every member |
| Beside a lazy page of `/messages`, member events past 8 MiB | They count towards the page's 8 MiB, so the page ends sooner | None |

Presence has [its own entry](../presence-in-large-rooms.md).

**Tests.** `tests/client/test_no_bound_hides_part_of_an_answer.py` and `tests/rooms/test_members_beside_a_page.py`.
