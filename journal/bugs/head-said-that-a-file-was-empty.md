# `HEAD` said that a file was empty

**Found by** a tester of 0.6.0, a model, as `clients/head_says_file_is_empty`.

**How it showed.** A download of 5,000 bytes had `Content-Length: 0`.

**Cause.** The writer of replies dropped the stated length, and measured the empty body.

**Fix.** For `HEAD` it uses the stated length. Mending the media handler alone would have left out other callers.

**Cost.** None.

**Test.** `test_a_head_states_the_length_of_the_file`. It fails without the fix.
