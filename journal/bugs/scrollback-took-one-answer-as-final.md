# Scrollback took one server's poor answer as final

**Found by** an independent tester of federation, a model: `scrollback_ends_at_synapses_join`, `history_not_asked_of_small_server`, `scrollback_keeps_emptied_messages` and `scrollback_ends_at_rekeyed_server`.

**How it showed.** Paging back ended for good, or gave empty messages, although the founder's server was up and had them all.

**Cause.** An event without a state counted as one without a key, which ends the search. Only the five largest servers were ever asked. Emptied copies were stored as they came. An event with a wrong signature was dropped, and with it the link to all before it.

**Fix.** Only missing keys end the search. The founder's server and five more by lot follow the largest. Senders are asked for emptied events, as when a gap is filled, but only from room version 11. In older ones a tester, a model, showed that this undid a redaction which had itself come emptied (`scrollback_undoes_redaction`). From room version 3, a wrong signature is walked through like a missing key.

**Cost.** The further servers need level 7. A page with emptied events may wait 2 s more. Empty copies that are stored already, or whose sender does not answer in that time, stay empty.

**Test.** `tests/federation/test_whom_scrollback_asks.py`, whose tests failed without the fix.
