# A signing key that could not be read was adopted

Founding recorded the digest of `secrets/signing.key` without parsing it. With a byte order mark, two keys or nothing in the file, the server was healthy and could not sign, and it refused the file once it was mended (`reports/unreadable_key_is_adopted`).

The file is now parsed at founding and at each start, and the digest is of the key's standard spelling. A digest that 0.5.0 took of an unreadable file is dropped when that file is seen, since it never signed anything.
If a file of two keys was already mended, its digest cannot be recognised. Putting the old file back for one start frees the server. Dropping every digest at the upgrade lost: it would let in the wrong key that the digest exists to refuse.
