# Suspending and locking

An operator could only deactivate a spammer, which deletes data. A sanction must hold on every front before its reply, and add no call to a send.

Both are fields of the account, carried by the urgent feed that already ends sessions. A request tests two flags, and again once its body has come. Asking the account's shard would add a call to every send, so that was not built. The cost of the flags was not measured.

A lock is apart from the one that a restore sets, which ends sessions and is undone by a new password. It wakes waiting syncs with a notice about the member's own devices.
That notice is no news to a sliding sync without the `e2ee` extension, which went back to waiting, as it did after a logout. It now checks its session before each wait.

On a full disk, reports and an admin's join stay refused. A join grows the floor. A report's copy of its event is history: up to 4 KiB for each of 5,000, from any member. Letting them pass as essentials would spend the 2% that is kept for redactions.
