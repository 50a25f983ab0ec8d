# A second decline was dropped

A decline's answer was lost, so it was still being repeated when the member declined a newer invite. That request gave up, and left the invite as a stray.
When the old decline was at last taken, it cleared every stray. The room then listed the invite for good, though the member had been told that they were out. A repeated knock did the same.

A load of handshakes showed it in 2 of 1,100 memberships, and the test fails on 0.7.0 too.

The outcome of an event now keeps a stray invite that came after that event was signed. Its leave follows as a remedy.
