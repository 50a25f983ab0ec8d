# A new room's invites lived only in its request

**Found by** three testers, all models: of access, of moves, and of this journal's own doubts.

| How it showed | Fix |
|---|---|
| After a crash the room had 5 of its 60 invites, and the repeat got `M_ROOM_IN_USE` | The invites and the listing are stored in the step that ends the room's first state. A task sends what the request leaves |
| A cutover during the invites ran the request again, and made two rooms | A fault no longer fails the request. It waits up to 50 s for the task, and gives the room's ID |
| 9,000 invites were made after their sender's suspension | The account is read before each. A suspension, a lock or a deactivation drops the rest |
| They were not counted against the rate limit, and nor were joins and invites by `PUT /state` | All are. A new room's first 50 are paid before it is made, and the rest follow at the limit's pace |

**Cause.** The list was in one front's memory, and checks belonged to the route.

The task skips anyone who has had a membership, so it undoes no kick or decline. It may run beside a slow request, so each invite is first claimed on the shard.

**A wrong first version** paced all of them, and a tester's bot that made rooms and left them lost invites that had a 200. Hence the payment in advance, and `/leave` first sends what is owed, on credit. Refusing the leave until all were sent let a busy server keep the creator in the room, so each gets one try.

**Options that lost.** Leaving all invites to the task would answer before the other member of a direct chat is invited. Refusing more than 50 invitees would break what the manual allows.

**Cost.** Three more calls for each invite. Only the check of the account works before level 7.

**Test.** `tests/actions/test_interrupted_requests.py`.
