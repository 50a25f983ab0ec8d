# A second server's refusal settled a decline

**Known as** `handshake-settled-by-guess`.

**How it showed.** A decline timed out at the inviter's server. The member joined through a second, whose 500 to the repeated decline counted as the verdict. The first then took the decline, which undid the join.

**Fix.** If the second server's template cites what the leave ends, only its taking the leave counts. Otherwise the join gets a 502. A template that cites something else, such as a new invite, still lets that server judge, as the leave cannot void it.

**Cost.** If the inviter's server never returns and no other can place the leave, as when its template named made-up parents, the member stays out until someone invites them again. That holds in a public room too, since a template does not show the join rule. The error says what to do.

**Option that lost.** A new leave from the second server's template would use up the invite for certain. It is safe only if the first cites no power levels that the second lacks, which a hostile inviter decides. Reasoned.

**Test.** The last in `tests/federation/test_overtaken_handshakes.py`.
