# A Synapse under another name lost most of a burst

**Found by** a tester of 0.6.0, a model, as `known/k04_renamed_synapse_loses_events`.

**How it showed.** With "Fork" in its `/version`, a Synapse lacked about 460 of 600 messages.

**Cause.** Any name without "synapse" made a 200 count as delivery.

**Fix.** An unknown name is trusted only once an answer to a transaction has not listed the events, as Synapse's do. Going by the answer alone lost: it could put questions to Conduit and Dendrite, which were trusted before and were not run here. A first draft trusted the name until an answer said otherwise, but a catch-up asks for the name before it pushes, and would have sent its first page unchecked.

**Cost.** Unknown software that lists events is asked the questions that a Synapse is. Events that 0.6.0 counted as delivered are not owed again: nothing records which they were.

**Test.** `test_a_server_that_answers_like_synapse_is_checked_under_any_name`. It fails without the fix.
