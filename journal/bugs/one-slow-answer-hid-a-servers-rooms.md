# One slow answer hid a server's other rooms in a space

**Found by** a tester, a model.

**How it showed.** A server took 12 s over one child of a space. Its five other children were left out. 0.6.0 listed them.

**Cause.** Our fix for silent servers gave one up at its first failure.

**Fix.** After a failure the server is asked for its version, and is given up only if that fails too. A silent server now costs a walk 20 s, not 10.

**Lost option.** Counting failures only moves the wrong answer to the next number.

**Test.** `test_one_bad_answer_hides_none_of_a_servers_other_rooms`.
