# A restore put members back into a room that they had all left

**Found by** a developer, a model, while making [restored rooms ask again](a-restored-room-asked-only-once.md).

**How it showed.** The room stayed in `/joined_rooms`, and what members sent there reached nobody.

**Cause.** A peer shows a server with no member nothing, not even its own leave: `/event`, `/state_ids` and `/get_missing_events` all get a 403.

**Fix.** If no peer gives a tip, each is asked for `make_leave` for each of our members (`services/history/lost_leaves.py`). If all that know the room refuse, the members leave again. A wrong leave could shut them out of a private room for good, so the other causes of a 403 are ruled out:

| Cause | Guard |
|---|---|
| An ACL | A `make_join` that offers no known version must get a 400 for that. Synapse and Cairn check the ACL first |
| A peer that is behind, or has itself left | One peer that still has a member is enough to stay, and one that is away is waited for |
| A liar | One of those that refuse must have a user who may kick all our members, so the lie gains it nothing |

**Cost.** Up to 21 requests to each of five peers, for such a room. The room gets a second leave, on a fork, and a member who was banned sees a leave.

**What stays**, as `restored-rooms`: rooms in which no other server outranks our members, such as most direct chats. There a lie would put an admin out of their own room, and the truth looks the same. So do rooms with a peer that stays away for a day, or with over 20 of our members.
The expected failure is `tests/known_bugs/backup/test_room_that_all_members_left_stays.py`.

**Test.** `tests/backup/test_rooms_left_since_the_backup.py`. The first, between two real servers, fails without the fix.
