# A cut dropped what a mute Synapse lacked

**Found by** a tester, a model, before 0.8.0 was released.

**How it showed.** A Synapse whose proxy hid every question ran for a quarter of the time. Its queue overflowed at 33 events a second, and a cut came before the repeats had mended that. It never got 144 of 300 messages.

**Cause.** A cut ended all doubts about a [mute](../deliver-first.md) server, so that one which serves nothing back cannot fill `shares.outbound`.

**Fix.** A Synapse that drops events must pull before it can store the next, and a server that keeps all has no such need. A pull that fills its limit marks one of the server's doubts, and cuts then keep copies for all of them in that room. Two more runs lost none.

**What is left.** A cut that comes between the drop and the pull still ends those doubts. So does one after a pull that went to a third server. Events that are repeated arrive out of order.

**Test.** `test_a_cut_keeps_copies_for_a_mute_synapse_whose_pull_shows_that_it_drops`, in `tests/federation/test_delivering_first.py`.
