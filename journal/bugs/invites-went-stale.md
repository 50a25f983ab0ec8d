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

**Cost.** About 50 bytes for each remembered invite. We sign a leave that is in no room. A withdrawal is tried for ten minutes, and a shard keeps at most 64 of each errand, so that dead or hostile servers hold up no other errand.

## Narrowed later

| How it showed | Fix |
|---|---|
| A third server's ban was lost if the inviter's server was away for ten minutes, or had left | The errand tries for a day. While that server gives no verdict, up to three that sent events of the invite's preview are asked. The inviter chose those, so no stranger gets a say |
| A server in the room took our invite, and its answer was lost | The room takes the invite, without that server's signature, which no other server checks. The client still gets its 502, and its retry makes a full handshake |
| Our front died in the handshake, and nothing was withdrawn | A row is committed before the invite is signed (`rooms/remote/sent_invites.py`). After two minutes it becomes the withdrawal, and the invite can no longer be completed |

That costs a table, in place of the invite's intent. A server in the room whose answer is a 5xx gets the invite through the room. A named server that has never heard of the invite refuses `make_leave` too, and so confirms a false ban.

**What remains.** `crossed-invites`: if none of those servers can be asked, nobody whom we can believe knows of the ban. Asking the third server lost, as any server could then cancel any invite that it had heard of.
`stale-invites`: a server that is in the room gets no withdrawal, since it would need the invite in the room's graph first. So it keeps an invite that the room has come to forbid. It also keeps one whose front died: storing that minutes later would let someone in after their inviter had given up.

**Test.** `tests/federation/test_invites_that_go_stale.py`, seen to fail without the fixes. The test of a dead front uses the new table, so it cannot run without it.
