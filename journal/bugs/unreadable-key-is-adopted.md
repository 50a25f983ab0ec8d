# A signing key that could not be read was adopted

Founding recorded the digest of `secrets/signing.key` without parsing it. With a byte order mark, two keys or nothing in the file, the server was healthy and could not sign, and it refused the file once it was mended (`reports/unreadable_key_is_adopted`).

The file is now parsed at founding and at each start, and the digest is of the key's standard spelling. A digest that 0.5.0 took of an unreadable file is dropped when that file is seen, since it never signed anything.
If a file of two keys was already mended, its digest cannot be recognised. Putting the old file back for one start frees the server. Dropping every digest at the upgrade lost: it would let in the wrong key that the digest exists to refuse.

**A file that was mended first** (`known/k30_mended_key_file_stops_start`, by a tester, a model) is now taken on a server of one node, if its log and vault prove that it has no room and no membership. Engines are no proof, as they can lag. `tests/node/test_a_mended_key_file.py` shows that, and that a server with rooms is refused and left as it was.
A cluster's records can be read only while it runs. Starting it on probation lost: a wrong key would then be refused only after the upgrade had made going back impossible. So a cluster takes the operator's word: the refusal names `cairn key adopt`, which works only on a directory of format 5.
