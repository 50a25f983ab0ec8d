# What was tried for the room graph's other known bugs

A developer, a model, tried each on a real server or shard. The expected failures are in `tests/known_bugs/`.

## Open

This is as of 0.5.0. Four of these have [since been settled](state-on-a-peers-word.md).

| Issue | Test | Why it stays |
|---|---|---|
| `late-ancestor` (K22) | Now a stated limit | Until the link comes, an ancestor and a late fork are the same bytes. Putting each in the gap would keep a returning server's whole queue out of `/sync` and notifications, in any room with a gap. A `limited` sync alone would pass the test and leave the order wrong. [The proof](bugs/late-ancestor-had-no-mark.md) |
| `repeated-event` (K20) | Now a stated limit | It takes a false date and a false depth. [The choice](moved-events.md#which-events-may-move) is between a repeat, a loss, and a write for every sync. The last was tried, by taking every event as movable while a gap is open. That ends the repeat in the test, but marks live messages as late and fails `test_paging_on_from_a_sync_repeats_nothing_that_it_showed`. And a room that we joined from elsewhere has an open gap until all its history is fetched, so fronts would serve none of those |
| `gap-resolved-twice` | `rooms/test_state_at_a_merge_is_resolved_twice.py` | The true state at a merge, and a lie that drops what the known parent holds, differ only in the parent that never comes. [Believing it](bugs/state-across-gap-resolved-twice.md) gives any member the room. An administrator's server is now asked too |
| `false-state-in-gap` | `rooms/test_false_state_drops_a_ban.py` | The same choice from the other side: the specification's resolution drops the ban. Putting bans back would part us from every other server when the state is true. Refusing such a state was only reasoned about: once honest servers have taken the lie, every later state has it, and the room would wait for good. Nor can the lie be recognised: a fork on which the moderator is kicked and rejoins resolves to the very same state, as `test_an_honest_fork_gives_that_very_state` shows. Asking an administrator's server was not built, as it too has only the liar's word for a withheld parent |
| `folded-forks` (K19) | `rooms/test_folded_forks_change_state.py` | Exactness was built, and [let one remote admin exhaust a worker](bugs/unmergeable-forks-exhaust-memory.md) |
| `unrepaired-rooms` | `rooms/test_signed_reset_outlives_the_upgrade.py` | A reset that our event caused is now the state on every server. Undoing it here would be a new wrong answer |
| `old-corruption` (K17) | `rooms/test_half_done_send_is_repeated.py` | 0.3.1 stored the event without its transaction ID, so nothing tells a retry from a new message. In its four damaged rooms, `/context` had the right topic at each of the last three events |

## Not reproduced, or not a bug

| Was listed as | What was run | Result |
|---|---|---|
| A repeated leave gets a 403 in a failover (K32) | Eleven members left rooms, half of them as the last member, twice at once and once more afterwards. Meanwhile one of three nodes was killed, eight times | 18,909 leaves, all answered 200. `tests/actions/test_repeated_leave.py` holds the race that was fixed |
| A parent with a slow key is passed over (K27) | `test_a_parent_with_a_slow_key_is_read_in_its_place` in `tests/federation/test_unverified_events.py` | The room goes on behind a marked gap, as promised. The state mends, and paging gives the parent in its place |
| A cut drops a parent that a peer is about to ask for (K27) | `test_a_slow_peer_can_fetch_the_parents_of_its_queue_after_a_cut` in `tests/federation/test_gaps_and_cuts.py` | The peer gets two generations, and the signed compacted answer for the rest |
| An event with neither its parent nor a mark (K22) | `check_marks` in `tests/rooms/test_gaps_end_as_the_whole_graph.py`, after every step of 240 random rooms with gaps, scrollback, cuts and lying peers | Every parent was earlier, compacted, or named by its child's gap |
