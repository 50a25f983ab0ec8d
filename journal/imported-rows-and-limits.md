# Imported rows, against Cairn's limits and assumptions

## The problem

The copy from Synapse stored each row as it found it. Cairn's readers assumed what Cairn's writers enforce. Testers, who were models, found a bot with 501 devices that could not sign in,
and a device whose keys had an `unsigned` field, which matrix-js-sdk then passed over. So every copied table was read against its readers and writers.

## Limits: the options

| Option | Verdict |
|---|---|
| Trim the account to the limit | It loses data. Pushers were trimmed to 20, which also left no room for the member's next phone |
| Name such accounts as a loss | The operator can do nothing about it, and the member is still shut out |
| Allow only writes that do not grow | A sign-in, a new filter and a new backup all grow |
| Record each account's amounts in the copy | It needs a second pass for servers that have moved, and work in the cutover's pause |
| **Note the excess when a limit is first met, and allow twice that** | Chosen (`accounts/imported_limits.py`). Our writers stop at a limit, so an account beyond one brought that along. It needs no migration |

It costs one more read for each such write, on clusters that moved in. There a member who is past a quota for another reason, as after the budget is lowered, also gets that doubling, once.
The row is new, so it waits for level 8. The [space that all accounts share](../docs/budget.md) still applies, as it is the budget's own bound.

## What was checked

"Run" means a test in `tests/importing/test_accounts_past_limits.py` or `test_expired_messages_stay_gone.py`. The rest was read.

| Data | Limit or assumption | Before | Now | |
|---|---|---|---|---|
| Devices | 500 | No sign-in | Grows | Run |
| | 500 in a `/delete_devices` | Refused | Any number | Run |
| | An ID has 255 characters | Its token works. A sign-in cannot name it | The same | Read |
| Device keys | An object with no `unsigned` | Clients passed over it, or the reply was no JSON | Stored as an upload is, or else `uncopied-data`. Migration 245 mends and announces old rows | Run |
| | 16 MiB a user | No more one-time keys | Grows | Run |
| One-time keys | 1,000 and 8 algorithms | Every upload was refused | Grows | Run |
| | A device's fit in one step | A sign-out wrote too much | It pauses | Run |
| | No `unsigned` | A repeated upload was refused | Ignored | Read |
| Cross-signing keys | Named after itself | Every sign-in was refused | Any ID | Run |
| Signatures on users | 4 MiB | None could be added | Grows | Read |
| Key backups | 20 versions | No new one | Grows | Run |
| | 512 MiB, or 1/100 of the budget | No new key | Grows | Read |
| | 16 KiB a key, 64 KiB a description | Served. One that large cannot be uploaded again | The same | Read |
| Account data, tags | 512 KiB each | It could not be changed | Grows, to 3 MiB | Run |
| | 16 MiB a user | Nothing could be added | Grows | Run |
| | A JSON object, without NaN | The copy or a sync failed | `uncopied-data` | Run |
| | A name has 255 bytes | Served, and could not be written | Such a tag can be removed | Read |
| Filters | 512 KiB a user | No new one | Grows | Run |
| | 64 KiB, 200 types, a whole `limit` | Every sync with it was refused | It is applied | Run |
| Push rules | 2,000, 200 keywords, 8,000 characters | No rule of any kind could be added | Grows | Run |
| | Readable JSON | The copy failed | That rule is `uncopied-data` | Run |
| Pushers | 20 | The oldest were a loss, and no new one | All are copied. Grows | Run |
| | Readable `data` | The copy failed | `pushers` | Run |
| Addresses and links | 20 | No new one | Grows. An admin's list still has 20 at most | Read |
| To-device messages | 64 KiB, a share of the budget | Delivered, and nobody pays | The same. One that is no object is `uncopied-data` | Read |
| Profile | 64 KiB | `uncopied-data` | The same | Read |
| | A name has 256 characters | Served, and other fields can change | The same | Read |
| Passwords, tokens | 512 characters, one token a device | As in Synapse, or a named loss | The same | Read |
| Aliases, state, uploads | A member's allowance and quota | Imported ones are not counted | The same | Read |
| Reports | 5,000 | The older ones went in silence | `reports` | Run |
| Receipts | A bound for each room | Only other servers' oldest go | The same | Read |
| Events | An empty copy gives way to a whole one | See below | It stays empty | Run |

`check` counts `pushers` and `reports`. It cannot find `uncopied-data`, which takes a copy, so `start` and `cutover` name that.

## Expired messages

They came back in three ways.

- Synapse empties a self-destructing message with no redaction. Cairn took that for a copy that a peer had withheld, and replaced it when the whole event came again. Now no imported event gets content back.
  The room's table of imported places tells which they are, so this holds on servers that have already moved.
- Under a retention policy Synapse hides a message long before it purges it, and a self-destructing one falls due while Synapse is stopped. The cutover now empties those, before its pause. At first each `start` did too, so a policy that was lifted during the move took messages that Synapse showed again.
- What Synapse had purged could be fetched from other servers. The room now keeps the date before which its messages had expired, and stores any such message empty.

Carrying the policy over as a room's `max_age_ms` lost. Cairn does not follow `m.room.retention`, so it would go on deleting after the room's admins had lifted the policy.

A server that moved in earlier cannot be mended for the last two: it has no record of Synapse's default policy, or of whether retention was on. Its operator had accepted `retention` or `expiring-events`.

## The commands

- **A pooler** announces a process ID that is not its session's. The commands compare the two before any `SET`, and test it if they differ: they `LISTEN`, and a second connection notifies. Only a pooler that keeps a client's session for it can pass that on. Refusing every pooler lost, as a live move through one that pools by session had worked on 0.7.0.
- **Settings** are read as Synapse reads them: an empty value of any type is none, and any other is a yes. The printed lines come from a TOML writer.
