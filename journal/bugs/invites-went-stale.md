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

**What remains.** If the inviter's server is away for those ten minutes, or has left the room, nobody whom we can believe knows of the ban. Asking the third server lost, as any server could then cancel any invite that it had heard of.
A server that is in the room gets no withdrawal of our failed invite: it would add that leave to the room's graph, where it could remove the invitee after a later invite. If the front dies in the handshake none is sent either, and the client's retry replaces the invite.

**Test.** `tests/federation/test_invites_that_go_stale.py`, seen to fail without the fixes.
