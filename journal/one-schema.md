# One schema for calls, tables and migrations

## The problem

A review of 0.5.0 found four things that would make the next changes unsafe.

- A call was named by its module's path, so moving a file changed the wire. The 26 stored messages had a second name, which a test pinned for 8 of them, without their arguments.
  A stored message with one argument fewer than its function could not be decoded.
- 197 of the 253 table numbers were taken, 36 of them by one release of fixes.
- Seven migrations ran as hourly or daily jobs for ever. Four had a marker, in three different tables. The others, and a loop in an eighth job, read their tables again at every failover and every day.
- Workers imported every module to find the declarations. A test that ran alone imported fewer, and so tested a different server.

## What was chosen

The [manual](../docs/developers/schema.md) has the rules. The options that lost were reasoned about, and not built.

| Choice | What lost, and why |
|---|---|
| A name in every declaration | The function's own name needs no text, but five were used more than once, and stored messages would have needed their second scheme still |
| Arguments decode as a named tuple, which fills in defaults and refuses extra ones | An array-like struct ignores extra arguments. An older node would then obey half of a newer node's call |
| The unused number 251 as the escape to two more bytes | 255 is the end of a shard's keys in snapshots and moves. Renumbering would rewrite every row |
| One line for each entry, with its types written out | Named types make shorter lines, but 82 class names are used twice, and a qualified name changes when a file moves. JSON Schema is hard to read and to merge |
| The set of finished steps, in one row | One version number makes every step wait for all earlier ones. One damaged room would then keep all later migrations from running |
| Shards serve while they migrate, and code that needs a step waits for it | Migrating before serving makes an upgrade's outage grow with the data |
| Features list their outermost modules | A list of every declaration repeats some 900 names. A test checks instead that the list reaches every module |

**Costs.** A key in a table numbered over 255 is two bytes longer. Migration 2 used to add missing media reservations every day, which could have hidden a bug in reserving; it now runs once.
The check sees types, and so misses rows that are packed by hand, an errand's details, and changes of meaning.

## What was checked

- The list for format 5 was made from da98e64b. The lists of tables and messages of five earlier commits, one for each release, were compared with it once.
  No message and no table number had been dropped. Tables 95, 150, 151, 154 and 156 changed their declarations before format 4, so only format 5 is checked in.
- A directory was made with 0.5.0 while its shards' messages were held back. There a kick, an invite, the withdrawal of another and an alias had not taken effect. Opened by the new code, all four do.
  A join could not be added: with its message held back, 0.5.0 answers neither the join nor the next sync.

## Counts

`scripts/count COMMIT` parses `src/`. A duration is a constant at module level whose name ends in a unit of time, such as `_S` or `_MS`. That finds 516 where the review, by a rule of its own, found 508.
Jobs, calls, routes and migrations are counted by their decorators, and tables by their declarations. Lines include blanks and comments.

| | 0.5.0 (da98e64b) | With this change (44fad19b) |
|---|---|---|
| Durations | 516 | 516 |
| Jobs | 55 | 49, one of which starts the migrations |
| Migrations | Among the jobs | 7 |
| Tables | 197 | 198 |
| Calls | 417 | 417 |
| Routes | 231 | 231 |
| Files | 756 | 763 |
| Lines | 84,768 | 85,015 |
