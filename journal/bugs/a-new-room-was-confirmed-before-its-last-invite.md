# A new room was confirmed before its last invite

**Found by** a developer, a model, in a rerun of `known/cutover_creates_room_twice`.

**How it showed.** At the reply, the room had 39 of its 40 slow invites, in four runs of four. The last came within 2 s.

**Cause.** After 10 s a task shares the invites with the request. The request skipped one that the task had begun, and replied. An invite also stops being owed once we have signed it, though its server has yet to answer.

**Fix.** The request waits for those that it skipped, until none is owed or is signed and unanswered, for 50 s in all.

**Wrong guesses.**
- The fixed wait after a fault was blamed first, and made to follow progress. That changed nothing, and it lifted the wait's cap: with mocks, a request waited 2,000 s. The cap is back, and the test that asked for the longer wait now asks for the cap.
- Waiting only for owed invites left the script failing.
- The cutover was blamed for the rest. Two tests that held an invite across one passed without the fix. It only made the request last for over 10 s.

**Cost.** The reply can wait 50 s for an invite that the task cannot send. Invites that take longer follow the reply.

**Tests.** `tests/actions/test_first_invites_to_a_slow_server.py` failed in three runs of three without the fix. `test_waiting_for_first_invites.py` has the cap. The script now passes.

**Why `first-invite-follows-reply` stayed in 0.7.0.** An invite enters the room only when its server has signed it, which that server may put off for as long as it likes. Synapse's default rate alone takes 100 s for 40.
So a reply either has no bound, or can precede an invite. With no bound the client gives up and makes a second room. `test_first_invites_to_a_slow_server.py` has a cutover among 40 invites that do get through.

**Since 0.8.0** local invites are [part of the first state](../first-invites.md), and the wait for remote ones follows progress again. Its cap is on silence.
