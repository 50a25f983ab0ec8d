# A stranger's guesses locked a member out, and members could probe addresses

**Found by** a tester of access, a model.

**How it showed.** One wrong password every 20 s made the right one get a 429, also when a signed-in member wanted to sign out a stolen device.
And a confirmation that named an email address said, 1,400 times a second, whether an account had it.

**Cause.** An account had one count of wrong passwords for everybody. The confirmation used other words for an unknown address than for another member's, before any count.

**Fix.** Each signed-in device has its own count, so a thief's does not stop its owner's. A token alone cannot make more devices. Sign-ins from the addresses at which the member's devices were last seen share one more.
The confirmation has one answer for every address that is not the member's.

**Options that lost.** A count for each address would let many addresses guess without bound. A rate on the confirmation would only have slowed the leak.

**Cost.** One more read for a sign-in. Someone who shares the member's address can guess twice as fast, and can learn that they share it. A sign-in from a new address still waits while a stranger guesses: nothing tells the two apart.

**Test.** `tests/accounts/test_strangers_guesses.py`.
