# Members after the 200th in `m.mentions` got no highlight

**Found by** a tester of 0.6.0, a model, as `clients/mention_past_200_is_lost`.

**How it showed.** The 201st had no highlight, and nothing in `/notifications`.

**Cause.** An alert kept only 200 IDs.

**Fix.** It keeps each distinct local ID. The event's size bounds them.

**Cost.** One event can write a row for each of a few thousand joined members. Events that 0.6.0 indexed are not indexed again.

**Test.** `test_the_last_of_a_long_list_of_mentions_is_highlighted`. It fails without the fix.
