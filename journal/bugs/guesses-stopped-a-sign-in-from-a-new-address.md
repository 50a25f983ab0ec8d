# A stranger's guesses stopped a sign-in from a new address

**Found by** the developer of [the first fix](stranger-locked-member-out.md), a model, as what it left over.

**How it showed.** One address sent a wrong password every 20 s. The right one then got a 429 from any address that no device had used. One request every ten minutes used up the member's reset mails.

**Cause.** All unknown addresses drew on one count, and whoever asked most often got each try that came free.

**Fix.** The count has a reserve, which only an address's first tries of the day may use. Resets that are asked for from a known address have their own count. The long-run rate of guesses is unchanged.

**Twin.** Limits by address counted whole IPv6 addresses, of which one machine has 2^64. They count the /64, and first tries the /48.

**Options that lost.** A count for each address lets many addresses guess without bound. A reserve on top of the burst was built first. It let several addresses guess 13 times at once, which the test of that limit caught.

**Cost.** One address has seven tries at once, not ten. Two addresses can have six mails sent at once, not five. One more read for a reset mail.

**What stays.** Each address buys a stranger a minute a day, so 1,440 of them can keep it up: `botnet-delays-sign-in`. A member at a new address sends nothing that a guess from a new address does not, apart from the password. To check it is to allow a guess.
So a server that bounds the guesses at an account must refuse the member too, once there are more new addresses than that bound.

**Tests.** `tests/accounts/test_guesses_are_counted_once.py` and `test_strangers_guesses.py`.

**A count for each device that has signed in before** was considered later, and not built. It needs a secret that the device keeps and sends with `/login`, and stock clients send none.
matrix-js-sdk makes its requests with `credentials: "omit"`, so no cookie comes back. A device that has been signed out has no token. After a soft logout it sends its `device_id`, but anyone can read that from `/keys/query`, so the stranger would spend that count too.
A device that is still signed in already makes its address a known one.

**Beside Synapse.** It refuses the right password after a few guesses from one address. `test_guesses_are_counted_once.py` shows that, and that endless addresses gain no guess here.
