# A cutover stranded changes of credentials

**Found by** a tester of moves, a model.

**How it showed.** With a continuous backup, a registration that was open at the handover waited 15 s. With `backup.required` it then got a 503, though the next one got a 200.

**Cause.** The request waited at an old worker for a backup that ends with the move, and was then judged by the setting of a cluster that no longer had the server.

**Fix.** A handover ends that wait. The old front then asks the new cluster whether it promises a backup, and answers as that cluster would (`BackupWatch.may_confirm`). If it cannot ask, its own setting stands.
Where the new cluster requires a backup too, the 503 is true, and is what every such request gets until one runs there.

| Option that lost, all reasoned | Why |
|---|---|
| Have the backup save the sealed heads | An open request's later calls are relayed, so its write may be only in the new cluster |
| Send the request again | A registration is not safe to repeat |

**Test.** `tests/backup/test_credentials_across_a_cutover.py`. Its first case is the former expected failure. The second restores the old backup, and finds every account that was confirmed.
