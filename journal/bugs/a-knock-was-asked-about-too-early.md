# A knock is asked about before it has arrived

**How it showed.** `test_a_knock_that_outlasts_our_stay_in_the_room_ends_when_it_is_refused` failed once, on overloaded cores. The member's knock had ended here, and stood at Synapse.

**Cause.** When our last member leaves, we at once ask the room's server about each waiting knock. If that server has not stored the knock yet, it refuses a template for a leave, as it would after refusing the knock.
Giving a 504 to the four transactions that follow the knock shows this against both Cairn and Synapse.

**Fix.** `_ask_about`, in `services/membership/front/retries.py`, does not ask about a knock while `joining.is_owed` is true of that server. With that change, the same case passed against both, once each.
