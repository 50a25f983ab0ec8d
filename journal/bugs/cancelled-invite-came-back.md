# An invite that a kick had cancelled let its user in

**Found by** a tester, a model, who checked a record of clients' requests under faults.

| How it showed | Cause | Fix |
|---|---|---|
| An invite's answer was lost, and the user was kicked. 43 s later they were invited again | The invitee's Cairn adds an invite that it signed and never saw again. Resolution applies the kick first | It holds back one that a kick, a ban or a later leave has overtaken |
| The same, if the kick reaches that server too late (read, then shown in a test) | The kick cannot cite an invite that the room lacks | From level 7 the kicker's server repeats the kick when that invite, or a join on it, displaces it. If the kicker has left, it does so as its most powerful member |
| A repeated invite that its client had given up was signed after the kick | It waited for the first try, and then started afresh | It fails if the membership has ended since the request began |

**An option that lost.** Storing the invite without the other server's signature, with the kick on top, would leave no window. But a server that checks that signature would reject the invite, and with it all of that user's later member events.

**Cost.** One more read for a remote invite. A signed invite cannot be recalled: a server that has not heard of the kick can let its user in until the second kick arrives.

**Tests.** In `tests/membership/test_rows.py`: `test_a_kick_is_repeated_if_another_server_adds_the_invite` and the two after it.
