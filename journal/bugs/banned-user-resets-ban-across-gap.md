# A banned user got rid of the ban with one message behind a gap

**Found by** an independent rooms tester, a model: `rooms/banned_user_resets_ban_across_gap`.

**How it showed.** The moderator had since left. The banned user's server gave today's state with the old join, and the message was shown and the ban gone.

**Cause.** Across a gap, soft failure was tested against our state resolved with the sender's. Before version 12, resolution drops a ban whose sender's leave is not in dispute.

**Fix.** A peer's state excuses a banned sender only if the event's auth chain has that ban, and so its lifting. It never excuses one who cites a membership that a leave or kick has replaced. The same holds for scrollback (`latecomers.ignores_removal`).

**What stays.** Another member of that server can still give such a state for their own message. It then holds until the gap closes. Taking states only from joined servers would not stop that, and before version 12 a real fork can do as much.

**Cost.** An auth chain is read for such a sender's events across gaps.

**Tests.** `test_a_state_without_the_removal_excuses_nothing` and the one after it, in `tests/rooms/test_bans_hold_across_gaps.py`.
