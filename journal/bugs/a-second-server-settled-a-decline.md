# A second server's refusal settled a decline

**Known as** `handshake-settled-by-guess`.

**How it showed.** A decline timed out at the inviter's server. The member joined through a second, whose 500 to the repeated decline counted as the verdict. The first then took the decline, which undid the join.

**Fix.** If the second server's template cites what the leave ends, only its taking the leave counts. Otherwise the join gets a 502. A template that cites something else, such as a new invite, still lets that server judge, as the leave cannot void it.

**A join that needs no invite.** That fix at first kept a member out of a public room too. A join there stands if a resolution applies it after the leave. That is certain if it is dated later and the leave cites nothing but what the join or its invite cites, or in room version 1 if it is deeper. A template does not show the join rule, so the second server is asked for the room's `/hierarchy`.

**Cost.** If the inviter's server never returns and no other can place the leave, the member stays out of any other room until someone invites them again. The error says what to do.
So they do in a public room if the leave cites anything else (`lost-decline-bars-a-join`), as when the power levels changed both before and after it. An ID that the inviter made up looks like that of power levels which the second server has yet to get, and those would put the leave last.

**Option that lost.** A new leave from the second server's template would use up the invite for certain. It is safe only if the first cites no power levels that the second lacks, which a hostile inviter decides. Reasoned.
A leave that cites only what it shares with the invite may cite no power levels, and then any fork would bring the invite back. Joining at once, and again if the leave comes, fails because the other servers would stop sending before we heard of it. Both reasoned.

**Tests.** The last three in `tests/federation/test_overtaken_handshakes.py`.
