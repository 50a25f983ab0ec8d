# Arguments that no fix is possible, read again

A second reader, a model, judged six such arguments in `bugs/`. None is false, but each covers less than its known issue, so all six issues stay open. The counter-designs are reasoned, not built.

- **Restored room: sound** for a server that the backup does not name and that stays silent. It does not cover the 500 rooms, the 256 strangers, the 30 days, or this: a *known* server that is down for about a week exhausts `MAX_FAILURES`, and is then never asked again, even when it sends a transaction, because `ask_server` finds it in `ASKED`. Counter-design: delete that row on giving up, and page on slowly past 500. "The status is healthy" is a choice too: it could count the unwitnessed rooms. These have [since been built](bugs/a-restored-rooms-search-had-bounds.md).
- **Emptied node: partly sound.** It holds if the whole machine is wiped, or if the removed one was copied by hand. But the expected failure deletes only `nodes/c`, and its removed machine came by `--export`, whose contents Cairn chooses. Counter-design: keep a second key outside `nodes/`, leave it out of exports, and list it only if the removed node joined with its export's key. Or keep it outside the directory that operators copy. Sixteen removals is a choice, not covered.
- **Inviter's preview: partly sound.** That no check makes a *name* trustworthy holds. The expected failure's false *sender* is a trade-off, as the journal admits: drop a third server's unsigned events, at the cost of honest rooms' names. Answers to knocks in version 12 are not covered at all: driver.py:340 calls `stripped_state`, where the check of `verified_preview` would keep out a false creator and false senders.
- **Wrong clock: partly sound.** That any state *shown* is wrong in one of two rooms holds. The journal's example is weak, since a kick that follows a ban and cites only the join comes from no conforming server; a back-dated ACL or join rule gives the same pair with honest ones. It does not show that the reset must be *signed*. For another server's extremity, the option that "lost" (never cite a doubtful one) turns a permanent loss for all into a wrong answer here while the gap is open. That is a trade-off, and may be the better one under "robustness comes first". For our own extremity (`own-event-left-beside-a-gap`) it is **sound**, given that sends may not be refused.
- **Overtaken message: sound** as a bound: n arbitrary messages need n bits, and what 0.6.0 dropped is gone. It does not justify a fixed 500 whatever the budget: the list could be a share, shed under pressure. Also, within the 500 a new message is still refused about once in 11,000 (24 bits, and `short not in b.hashes` also matches at unaligned offsets, which triples that). One message dated in the future switches the list off until that date, once its block is dropped.
- **Banned member's stranded message: partly sound.** The dilemma holds if every server stays silent for good. But Cairn already chooses to withhold for `joined` and `invited`, and docs/limits.md accepts that loss, so the leak under `shared` is a choice. And in the expected failure the servers refuse only fetches: a `make_join` for the reader, as roll calls send, would get the ban's 403. Counter-design: ask that before showing a stranded message, and let it wait if any reader is refused.
