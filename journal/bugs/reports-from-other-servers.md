# Bugs that other Matrix servers had, and Cairn 0.5.0 had too

| Bug | Fix | What lost |
|---|---|---|
| Previews read every page as UTF-8, and picked tags by one pattern | w3lib chooses the encoding. A tokenizer of five patterns skips comments, scripts and pictures | A parser from a library. On 87,000 `<b>` and then 65,000 `</i>`, libxml2 2.14 took 23 s. frostwork took 10 s on half of that. The first tokenizer was quadratic too, on `<svg><style/>` repeated (14 s) |
| A remote file lost its name, and any file its type, for one odd character | Names are escaped when they are served, so they need no check. A type loses only its unsafe parameters | aiohttp's parser of `Content-Disposition`, which drops the header for a missing pair of quotes |
| A JPEG with no end marker had no thumbnail | Pillow loads truncated pictures. The test of a bad PNG now cuts it inside its header | Appending the marker, which mends only JPEG |
| A shared download ended at its first reader's timeout | The shared request waits a second at most, and each reader asks again until their own deadline | A request for each distinct timeout, which fetches one file many times |
| A quarantined file could be uploaded again | Files have a digest, and every shard has the quarantined digests | A check at upload, which misses the copies that exist |
| A refused `/createRoom` left a room that held the alias | Invites are rehearsed with the rest. One that another server fails is skipped | Undoing the room, after other invitees may have joined |
| A whole user ID found a stranger first | A term is read as an ID and as a name, with four ranks. Words keep their vowel signs, lose accents, and begin at every letter in scripts with no spaces. The bound of 16 words is gone | A dictionary of words for each language |
| An upgrade copied only the push rules that were named after the room | Rules are chosen by their conditions | |
| The admin API mixed three kinds of report, and ignored `order_by` | A list for each kind. The reported event is read when asked for | Storing the event in the report, where redaction would not reach it |
| nginx's error log had access tokens | The example turns that log off, as it has no format | A higher level, at which some lines still quote the request |

A link to a compacted message still opens a dialog in Element Web. The signed answer comes with a 404, and a 200 would need an event that we no longer have.
