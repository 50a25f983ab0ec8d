# One member could erase every unread abuse report

**How it showed.** Report 5,001 deleted the first, and reports have no rate limit. From a budget of a few gigabytes on, short reports reached that count before they reached the bound on bytes.

**Fix.** No report is deleted for another. The count is now bounded like the bytes: a member who holds more than is left gets a 403, and a member's first 8 KiB are always taken. The admin's list no longer stops at 5,000, where it would have hidden the newest.

**Cost.** One member can file 2,500 reports, and must then wait for an admin. A refusal used to read every report again. It now does so at most every 10 s, or after a deletion.

**Test.** `tests/moderation/test_a_flood_of_reports.py`.
