# Invites and knocks stayed after they had ended

**Found by** the authors of earlier fixes, all models, by reading, and then reproduced with scripted servers. An independent tester, a model, found `federation/third_server_cannot_withdraw_invite`.

| How it showed | Cause | Fix |
|---|---|---|
| A knock stayed if its refusal came before the answer to `send_knock` | The user's shard had no knock for it to end | The knock's intent names the user, so the refusal is recorded first |
| A repeated old invite replaced a later leave | Any invite replaced any row but a join | A row remembers the last three invites that it replaced. Depth lost: one withdrawal with a huge depth would block every later invite |
| A ban from a third server left the invite | Without the state, a moderator looks like a stranger | An errand asks the inviter's server for `make_leave`. If that is refused, or cites the ban, the invite is shown as declined |
| Our invite failed after the invitee's server had taken it | Nothing told that server | An errand sends it a leave that cites the invite |
| Accepting or declining at once got a 403 from Synapse, or never reached it (a second tester, a model) | We show an invite before its sender has stored it | For 10 s after the invite, a 403 is asked about again |
| A repeated invite of ours made a second event (the same tester) | Only local invites were compared with the state | The same invite within a minute is a retry. A later one still goes out, since the invitee may have declined the first unheard |

**Cost.** About 50 bytes for each remembered invite. We sign a leave that is in no room. Both errands try for ten minutes, and a shard keeps at most 64 of each, so that dead or hostile servers hold up no other errand.

## A front that died in the handshake

Nothing was withdrawn then. Now a row is committed before the invite is signed (`rooms/remote/sent_invites.py`). After two minutes it becomes the withdrawal, and the invite can no longer be completed. That costs a table, in place of the invite's intent.

## Tried, and undone

Both finds are by an independent tester of fixes, a model.

| Attempt | What it broke |
|---|---|
| A third server's ban was checked for a day, and with the senders of the invite's preview while the inviter's server gave no verdict | `stranger_cancels_invite`: a Synapse that has left the room refuses every `make_leave`, so one 503 from the inviter's let a stranger's made-up ban end the invite |
| The room took an invite whose answer was lost, if the invitee's server was in the room | `failed_invite_undoes_kick`: [an invite that got a 502 undid a later kick](slow-invite-undid-a-kick.md) |

**What remains.** `crossed-invites`: if the inviter's server is away for those ten minutes, or has left the room, nobody whom we can believe knows of the ban. Asking the third server lost, as any server could then cancel any invite that it had heard of.
`stale-invites`: a server that is in the room gets no withdrawal of our failed invite. It would add that leave to the room's graph, where it could remove the invitee after a later invite.

**Test.** `tests/federation/test_invites_that_go_stale.py`, seen to fail without the fixes. The test of a dead front uses the new table, so it cannot run without it.

## Since 0.6.0

The mechanism above and its expected failures gave way to [one row for each handshake](../one-row-for-handshakes.md), with tests in `tests/membership/`. An invite whose answer is lost is finished, and the inviter's server is asked about a third server's ban for 30 days. That entry proves the rest inherent.
